"""Runners: they execute a policy and an environment for workers and verifiers."""
