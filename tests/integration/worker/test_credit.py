from rollex.protocol.queries import AreInvitesIgnored, GetCredits
from tests.support.exchange import Harness
from tests.support.volunteer_machine import open_machine
from tests.support.waiting import wait_until


def test_credit_has_the_rank_and_names_an_ignored_invite():
    harness = Harness()
    harness.import_account("lab", 1)
    volunteers = [
        harness.add_volunteer(),
        harness.add_volunteer(account="lab"),
        harness.add_volunteer(),
    ]
    for volunteer, token_count in zip(volunteers, [5, 9], strict=False):
        volunteer.submit(volunteer.take_lease(), token_count=token_count)
    harness.verify_all()
    harness.consume()
    *credits, unknown = harness.exchange.query(GetCredits([*(v.worker_id for v in volunteers), 99]))
    assert unknown is None
    assert [(c.token_count, c.rank) for c in credits] == [(5, 2), (9, 1), (0, None)]
    accounts = [worker.account for worker in harness.state.workers.values()]
    query = AreInvitesIgnored([(volunteers[1].invite_id, account) for account in accounts])
    assert harness.exchange.query(query) == [True, False, True]


async def test_worker_shows_its_credit_and_names_a_cloned_identity(tmp_path, monkeypatch):
    monkeypatch.setattr("rollex.gateway.credit.FIRST_REPORT_DELAY_S", 0)
    async with open_machine(tmp_path, monkeypatch) as machine:
        await machine.start_worker()
        [account] = machine.cluster.state.accounts.values()
        account.consumed_count, account.consumed_token_count = 12, 3456
        machine.cluster.state.leaderboard[account.name] = 3456
        identity_path = machine.directory / "identity.json"
        machine.directory = tmp_path / "clone"
        assert await machine.run_command("identity", "import", str(identity_path)) == 0
        await machine.start_command("worker", "--cores=1")

        status_path = machine.directory / "status.json"
        await wait_until(lambda: status_path.exists() and "3456" in status_path.read_text())
        assert await machine.run_command("worker", "status") == 0
        assert "3,456 tokens in 12 samples, rank 1" in machine.read_log()
        assert "2 workers run with this identity" in machine.read_log()
