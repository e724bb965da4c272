"""Evaluates one version on one problem set, on this machine: journal/evaluation.md."""
