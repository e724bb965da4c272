"""rollex: a rollout exchange between untrusted volunteers and one learner."""
