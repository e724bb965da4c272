"""The simulated fleet: shipped worker loops with sleeping runners and modelled links."""
