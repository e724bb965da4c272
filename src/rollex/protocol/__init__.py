"""Messages, commitments, limits and errors. No I/O."""
