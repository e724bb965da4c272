"""A cell with several verifier hosts, and one sample whose check the first host holds."""

from msgspec.structs import replace

from rollex.protocol.commands import Outcome, ReportVerdicts, Verdict
from rollex.protocol.queries import GetStatus
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import NO_AUDITS, Harness, check_invariants

ALL_AUDITS = VerificationSettings(1, 1, probation_count=0)
# A verifier's name is its host's letter. Further processes of that host append digits.
FIRST, SECOND, THIRD = "abc"


def get_verifier_id(name):
    return int(name, 36)


class Scenario(Harness):
    def __init__(self, is_audit, hosts="ab", claim=1.0, standby_hosts="", **settings):
        super().__init__(**{"verification": ALL_AUDITS if is_audit else NO_AUDITS} | settings)
        self.is_audit, self.hosts, self.standby_hosts = is_audit, hosts, standby_hosts
        self.advance_while_polling(1)
        self.volunteer = self.add_volunteer()
        self.volunteer.claimed_score = claim
        self.worker = self.state.workers[0]
        self.sample = self.submit_sample()
        assert self.take_samples(FIRST) == [self.sample]
        self.trust = replace(self.worker.trust)

    @property
    def sample_state(self):
        return self.state.samples[self.sample.sample_id].state

    @property
    def reward(self):
        return self.state.samples[self.sample.sample_id].reward

    @property
    def status(self):
        return self.exchange.query(GetStatus())

    def spend_repeat_budget(self):
        """As in a busy cell, only `REPEAT_RATES` of the next passes are repeated."""
        self.verification.repeat_debt_end_ms = [self.state.check_time_ms + 10**6] * 2

    def submit_sample(self, volunteer=None):
        """Return a sample of which only the scenario's kind of check is pending."""
        [lease] = (volunteer or self.volunteer).submit_samples(1)
        if self.is_audit:
            host = next(host for host in self.hosts if host != self.verification.excluded_host)
            self.cast_votes(host, [lease], False)
        return replace(self.state.samples[lease.sample_id])

    def poll_checks(self, name, rescore_count=0, audit_count=0, **fields):
        fields |= {"peers": [*self.hosts], "is_standby": name[0] in self.standby_hosts}
        verifier_id = get_verifier_id(name)
        return self.take_checks(rescore_count, audit_count, verifier_id, host=name[0], **fields)

    def take_samples(self, name, count=2048):
        if not self.is_audit:
            return self.poll_checks(name, count).rescores
        audits = self.poll_checks(name, 0, count).audits
        # An audit's copy precedes the rescore.
        return [replace(s, reward=1.0, score_status_code=1) for s in audits]

    def cast_votes(self, name, samples, is_audit, outcome=Outcome.PASS, reward=1.0, **fields):
        evidences = samples if outcome is Outcome.FAIL else [None] * len(samples)
        verdicts = [
            Verdict(sample.sample_id, is_audit, outcome, reward, "scored", evidence, **fields)
            for sample, evidence in zip(samples, evidences, strict=True)
        ]
        self.apply(ReportVerdicts(name[0], get_verifier_id(name), verdicts))
        check_invariants(self.state)

    def cast_vote(self, name, outcome, reward=1.0, **fields):
        self.cast_votes(name, [self.sample], self.is_audit, outcome, reward, **fields)

    def take_and_vote(self, name, outcome, reward=1.0, **fields):
        assert self.sample.sample_id in [sample.sample_id for sample in self.take_samples(name)]
        self.cast_vote(name, outcome, reward, **fields)

    def advance_while_polling(self, seconds, names=None, renewing_name=None):
        for _ in range(seconds):
            self.advance_time(1)
            for name in self.hosts if names is None else names:
                sample_ids = [self.sample.sample_id] if name == renewing_name else []
                self.poll_checks(name, renewed_rescore_ids=sample_ids, renewed_audit_ids=sample_ids)
