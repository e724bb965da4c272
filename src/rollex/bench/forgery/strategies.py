"""What a forger gains for its honest work, if it chooses when to start and returns after each ban.

It is the worst case for the audit draw: verifiers have no spare capacity, only a whole re-execution
detects a forgery, and each sample is trained on before its worker submits the next one. No model is
needed for that, so payloads are labels.
"""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from random import Random

from msgspec import Struct

from rollex.bench.forgery.ledger import InProcessLedger
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.samples import Lease, Sample
from rollex.protocol.settings import RunSettings, VerificationSettings
from rollex.verifier.verdicts import create_verdict

_ONLINE_COUNT = 128
_ROUND_MS = 1000
_HONEST_TOKEN_COUNT = 200
_FORGED_PREFIX = b"forged "


class Strategy(Struct, frozen=True):
    """Each identity submits `honest_count` honest samples, and then forges until it is banned."""

    honest_count: int
    forgery_rate: float = 1.0
    # The length of a forgery, relative to that of an honest sample.
    length_factor: float = 1.0


STRATEGIES = (
    *(Strategy(honest_count) for honest_count in (2, 12, 20, 50, 120, 250)),
    Strategy(20, forgery_rate=0.2),
    Strategy(20, length_factor=0.1),
    Strategy(20, length_factor=4.0),
)


@dataclass
class Identity:
    """The samples of one key that were trained on."""

    honest_count: int = 0
    forged_count: int = 0


class StrategyResult(Struct):
    strategy: Strategy
    identity_count: int
    forged_per_honest_sample: float
    standard_error: float
    forged_per_honest_token: float


def run_strategy(strategy: Strategy, identity_count: int, seed: int) -> list[Identity]:
    return _StrategyRun(strategy, seed).run(identity_count)


def summarize_strategy(strategy: Strategy, identities: Sequence[Identity]) -> StrategyResult:
    mean_honest_count = statistics.fmean(identity.honest_count for identity in identities)
    ratio = statistics.fmean(identity.forged_count for identity in identities) / mean_honest_count
    residuals = [identity.forged_count - ratio * identity.honest_count for identity in identities]
    standard_error = statistics.stdev(residuals) / len(identities) ** 0.5 / mean_honest_count
    return StrategyResult(
        strategy, len(identities), ratio, standard_error, ratio * strategy.length_factor
    )


class _StrategyRun:
    def __init__(self, strategy: Strategy, seed: int) -> None:
        verification = VerificationSettings(max_audit_rate=VerificationSettings().min_audit_rate)
        settings = RunSettings(
            group_size=1,
            min_batch_samples=1,
            max_batch_samples=_ONLINE_COUNT,
            verification=verification,
        )
        self._ledger = InProcessLedger(settings, 1000, seed)
        self._strategy = strategy
        self._random = Random(seed)
        self._identities: dict[int, Identity] = {}

    def run(self, identity_count: int) -> list[Identity]:
        ledger = self._ledger
        online_ids: list[int] = []
        while online_ids or len(self._identities) < identity_count:
            ledger.advance_time(_ROUND_MS)
            while len(online_ids) < _ONLINE_COUNT and len(self._identities) < identity_count:
                online_ids.append(ledger.enroll_worker(1, reputation=0))
                self._identities[online_ids[-1]] = Identity()
            for worker_id in list(online_ids):
                leases = ledger.request_leases(worker_id, 1)
                if leases is None:
                    online_ids.remove(worker_id)
                for lease in leases or ():
                    self._submit_sample(worker_id, lease)
            self._run_checks()
            self._train_step()
            ledger.payloads.clear()
        return list(self._identities.values())

    def _submit_sample(self, worker_id: int, lease: Lease) -> None:
        strategy, payload, token_count = (
            self._strategy,
            b"%d" % lease.sample_id,
            _HONEST_TOKEN_COUNT,
        )
        has_started = self._identities[worker_id].honest_count >= strategy.honest_count
        if has_started and self._random.random() < strategy.forgery_rate:
            payload = _FORGED_PREFIX + payload
            token_count = round(strategy.length_factor * token_count)
        self._ledger.submit_sample(worker_id, lease, payload, token_count)

    def _run_checks(self) -> None:
        ledger = self._ledger
        ledger.report_verdicts([self._audit_sample(sample) for sample in ledger.take_audits()])
        rescores = ledger.take_rescores()
        ledger.report_verdicts([Verdict(s.sample_id, False, Outcome.PASS) for s in rescores])

    def _audit_sample(self, sample: Sample) -> Verdict:
        outcome = Outcome.FAIL if self._is_forged(sample.payload_digest) else Outcome.PASS
        return create_verdict(sample, True, outcome, "")

    def _train_step(self) -> None:
        if records := self._ledger.claim_samples(1, _ONLINE_COUNT, allow_partial=True):
            self._ledger.seal_batch(records, allow_partial=True)
            self._ledger.publish_version()
        for record in records:
            if self._is_forged(record.payload_digest):
                self._identities[record.worker_id].forged_count += 1
            else:
                self._identities[record.worker_id].honest_count += 1

    def _is_forged(self, payload_digest: bytes) -> bool:
        return self._ledger.payloads[payload_digest].startswith(_FORGED_PREFIX)
