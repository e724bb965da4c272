"""Workload files: a fleet and its environment, described in TOML."""
