"""Storage and distribution of policy weights: chunked files, deltas, caches, relays and peers."""
