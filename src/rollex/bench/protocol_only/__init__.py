"""Workers that speak the protocol without the shipped worker, for a fraction of its CPU time."""
