"""Rescores and audits: which samples are checked, who votes on them, and what a decision does."""
