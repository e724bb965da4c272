"""The ledger node (Raft replica and blob store) and its clients."""
