"""`rollex bench forgery`: how many forged samples reach the learner, and what they do to it.

The experiments drive the production state machine, verdict logic, screen, trainer and policy in
one process on a simulated clock. Sockets, signatures and replication are left out: they do not
affect which samples are checked, and without them a run is reproducible from its seed.
"""
