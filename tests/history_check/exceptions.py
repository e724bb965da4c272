"""The cases in which the checker accepts what would otherwise be a violation, or cannot judge.

Each is a key of its counts. It imports nothing from rollex.
"""

EXCEPTIONS = {
    "acknowledged_during_run_change": "P1a: acknowledged after the last read of their run",
    "samples_of_abandoned_cells": "P1a, P3d, O36, W7: their records are lost with their cell",
    "refused_leases_of_abandoned_cells": "G7, L2: another cell does not know the lease",
    "versions_off_the_lineage": "P3b: published, and then recomputed with other bits",
    "unmeasured_replays": "P3d: a wrong replay of steps that precede `cell abandon`",
    "failed_verdicts_near_a_lift": "P4c: a lift may have pardoned the sample",
    "failed_verdicts_near_a_clear": "P4c: `verifier clear` lies between the votes",
    "trust_lost_at_the_disk_limit": "lost_trust: after an audit that the limit may have ended",
    "trust_lost_with_a_cell": "lost_trust: the account had a machine in an abandoned cell",
    "audits_of_contradicted_samples": "lost_trust: a volunteer's check has another generation",
    "groups_across_a_restore": "R19: the first part is unknown, so any rewards are accepted",
    "groups_split_by_an_uncommitted_batch": "R19: the first part is that of an aborted batch",
    "groups_with_a_possible_ban": "R19: the first part lacks members that may have been banned",
}


def format_exceptions(counts):
    return [
        f"EXCEPTION {key}: {counts[key]} ({description})"
        for key, description in EXCEPTIONS.items()
        if counts.get(key)
    ]
