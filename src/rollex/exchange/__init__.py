"""The replicated state machine. It does no I/O and reads no clock or random source."""
