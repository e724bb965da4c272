"""The trusted checker: rescores every sample and re-executes those that the ledger draws."""
