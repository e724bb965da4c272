"""Benchmarks, fault injection and the history checker. No production code imports them."""
