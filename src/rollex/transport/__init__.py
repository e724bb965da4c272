"""Authenticated, multiplexed RPC between the operator's processes."""
