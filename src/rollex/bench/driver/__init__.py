"""Runs a workload: starts the system and the fleet, on one machine or on several."""
