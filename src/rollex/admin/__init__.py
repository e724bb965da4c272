"""What the operator asks of a running cluster: status, accounts, bans, samples and backups."""
