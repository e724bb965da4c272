"""A score that two hosts correct while a rank holds the sample's first claim."""

import pytest

from rollex.exchange.cell.batches.claims import describe_samples
from rollex.exchange.cell.verification import repeats
from rollex.learner.batches import TrainingSample, apply_seal
from rollex.protocol.batches import BatchContents
from rollex.protocol.commands import Certainty, Outcome, ReportVerdicts, SealBatch, Verdict
from rollex.protocol.queries import GetBatch
from tests.support.voters import FIRST, SECOND, THIRD, Scenario, get_verifier_id


@pytest.mark.parametrize("is_whole_claim", [False, True])
def test_seal_of_the_first_claim_gives_the_records_of_a_replay(monkeypatch, is_whole_claim):
    scenario = Scenario(False, "abc", standby_hosts="bc")
    monkeypatch.setattr(repeats, "REPEAT_RATES", (1.0, 1.0))
    scenario.cast_vote(FIRST, Outcome.PASS)
    [sample_id], _ = scenario.claim_samples()
    [record] = describe_samples(scenario.state, [sample := scenario.state.samples[sample_id]])
    verdict = Verdict(sample_id, False, Outcome.PASS, 0.0, "unparsed", certainty=Certainty.VARIABLE)
    for host in (SECOND, THIRD):
        assert scenario.take_samples(host)
        scenario.apply(ReportVerdicts(host, get_verifier_id(host), [verdict]))
    assert scenario.claim_samples()[0] == [sample_id]
    group = scenario.state.get_group(sample.task_id)
    assert group.whole_claim is not None
    if not is_whole_claim:
        group.whole_claim = None
    request, contents = scenario.create_seal_request([sample_id]), BatchContents([], {})
    contents.add_part(scenario.apply(SealBatch(request)).contents)
    [sealed] = apply_seal({sample_id: TrainingSample(record, None, None, b"")}, contents)
    assert (record.reward, sealed.record.reward) == (1.0, 0.0)
    assert [sealed.record] == scenario.exchange.query(GetBatch(request.batch_id)).records
