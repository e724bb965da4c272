"""The stateless front door: turns worker messages into batched ledger commands."""
