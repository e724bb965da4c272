"""Durable files of a ledger node: write-ahead log, snapshots, marker and blob packs."""
