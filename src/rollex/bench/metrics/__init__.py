"""Metrics of a workload run, computed from the history and the driver's ground truth."""
