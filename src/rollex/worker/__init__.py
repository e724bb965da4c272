"""The volunteer's program. It imports nothing that is missing on macOS or Windows."""
