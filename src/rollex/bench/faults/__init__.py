"""The system under test as real processes, and the faults that are injected into it."""
