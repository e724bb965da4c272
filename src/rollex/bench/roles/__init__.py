"""The learner, the verifier and the final reads of a benchmark."""
