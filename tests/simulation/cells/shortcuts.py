"""Unsafe simplifications of the protocol between the root and the cells."""

from rollex.exchange import runs
from rollex.exchange.cell import updates
from rollex.exchange.cell.batches import claims, seals
from rollex.exchange.root import batches as root_batches
from rollex.exchange.root import cells
from rollex.learner.cells import MultiCellSupply
from tests.simulation.planted_bugs import PLANTED_BUGS, PlantedBug

SHORTCUTS = {
    "fence_only_in_the_cells": [
        PlantedBug(root_batches.commit_batch, "check_epoch(state, batch.batch_id.epoch)", ""),
        PlantedBug(root_batches.check_open_step, "check_epoch(state, batch_id.epoch)", ""),
    ],
    "prepare_in_any_step": [
        PlantedBug(seals._prepare_groups, "batch_id.step != state.version", "False"),
        PlantedBug(MultiCellSupply.wait_for_cells, "link.index not in current_indexes", "False"),
    ],
    "abort_ignores_a_ban": [PLANTED_BUGS["abort_ignores_a_ban"]],
    "commit_an_earlier_learners_prepare": [
        PlantedBug(seals.resolve_batches, "batch_id.epoch < view.epoch or ", ""),
        PlantedBug(
            claims.release_claims,
            "sample.state is CLAIMED",
            "sample.state is CLAIMED and sample.sample_id not in state.batches.prepared_ids",
        ),
        PlantedBug(
            seals._prepare_groups,
            "    if known :=",
            "    for key, old in [*state.batches.prepared_batches.items()][:1]:\n"
            "        if key.epoch < batch_id.epoch:\n"
            "            prepared = state.batches.prepared_batches\n"
            "            prepared[batch_id] = prepared.pop(key)\n"
            "    if known :=",
        ),
    ],
    "commit_overtakes_a_forwarded_ban": [
        PlantedBug(
            cells.check_forwarded_bans,
            "prefixes is None or ban.public_key[:KEY_PREFIX_BYTES] in prefixes",
            "False",
        )
    ],
    "new_run_forgets_unconfirmed_commits": [
        PlantedBug(runs.end_run, "root.unconfirmed_batch_ids.get(index, [])", "[]")
    ],
    "same_task_ids_in_every_cell": [
        PlantedBug(updates._assign_id_ranges, "-(-base_id // group_size)", "0")
    ],
}
