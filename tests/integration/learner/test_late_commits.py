"""With cells, a commit that arrives after a ban does not consume the banned worker's samples."""

import pytest

from rollex.learner.client import LearnerClient
from rollex.ledger.client.cells import CellClients
from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.errors import RefusedError
from tests.support.cluster import build_trainer_state
from tests.support.learners import create_learner_harness
from tests.support.volunteers import MemoryLedger
from tests.unit.exchange.test_two_phase_seal import CELL_INDEX, TwoLogs


async def test_seal_whose_commit_follows_a_ban_is_empty(monkeypatch):
    harness = await create_learner_harness()
    [lease] = harness.lease_tasks(1)
    harness.deliver_samples([lease])
    remote = CellClients(MemoryLedger(), harness.stores)
    learner = LearnerClient(harness.settings, harness.ledger, harness.stores, None, [remote])
    await learner.open_session(None)
    claim, submit = await learner.claim_samples(1), harness.ledger.submit
    assert len(claim.samples) == 1

    async def submit_after_ban(command, **options):
        if isinstance(command, commands.CommitBatch):
            harness.apply(commands.AddBan(harness.volunteer.worker_id, "test"))
        return await submit(command, **options)

    monkeypatch.setattr(harness.ledger, "submit", submit_after_ban)
    assert (await learner.seal_batch(claim)).samples == []
    await learner.publish_version(build_trainer_state(1))
    assert harness.get_sample_state(lease).name == "EXCLUDED"
    await learner.close()


UNREPORTED_BAN = pytest.param(
    "unreported ban",
    marks=pytest.mark.xfail(strict=True, reason="the root learns of a ban with the next report"),
)


@pytest.mark.parametrize("event", [None, "reported ban", "no report", UNREPORTED_BAN])
def test_root_commits_a_remote_part_only_if_it_knows_of_no_ban_since(event):
    logs = TwoLogs()
    if event == "reported ban":
        logs.cell.apply(commands.AddBan(logs.workers[0].worker_id, "test"))
    logs.host.apply(commands.ReportCell(logs.cell.apply(commands.FollowRoot(logs.get_view())), []))
    if event == "unreported ban":
        logs.cell.apply(commands.AddBan(logs.workers[0].worker_id, "test"))
    if event == "no report":
        logs.host.advance_time(5)
    batch = CommittedBatch(logs.request.batch_id, (CELL_INDEX,), 2)
    command = commands.CommitBatch(batch, {}, {CELL_INDEX: logs.contents.ban_count})
    if event is None:
        assert logs.host.apply(command) == 0
    else:
        with pytest.raises(RefusedError, match="cell 1 is down, or has banned a worker"):
            logs.host.apply(command)
