"""Configuration, credentials and processes: what turns the roles into a cluster."""
