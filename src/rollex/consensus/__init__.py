"""Raft with disk recovery, free of I/O: messages and time go in, effects come out."""
