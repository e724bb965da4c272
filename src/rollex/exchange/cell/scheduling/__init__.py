"""Sessions, tasks and leases: who generates what, and how much is admitted."""
