"""Claims, seals and consumption: how verified samples reach the learner."""
