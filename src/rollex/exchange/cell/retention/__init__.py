"""What stays in memory and on disk after a sample has ended, and for how long."""
