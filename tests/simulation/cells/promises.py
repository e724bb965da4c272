"""Judges what the clients of all cells have sent and received."""

from collections import defaultdict

from rollex.protocol.cells import get_sample_cell_index, get_worker_cell_index
from rollex.protocol.merging import merge_accounts
from rollex.protocol.samples import SampleState
from tests.simulation.world import require


class VolunteerHistory:
    """What outlives a run."""

    def __init__(self):
        self.accounts = {}
        self.moved_accounts = set()
        # The samples in the committed batches of the runs that have ended.
        self.earlier_consumed_count = 0
        self._keys = {}
        self._account_cells = {}
        self._banned_keys = set()

    def check_welcome(self, public_key, welcome):
        worker_id, cell_index = welcome.worker_id, get_worker_cell_index(welcome.worker_id)
        require(self._keys.setdefault(worker_id, public_key) == public_key, "two keys have one ID")
        self.accounts[worker_id] = welcome.account
        if welcome.account not in self.moved_accounts:
            require([*self._keys.values()].count(public_key) == 1, "a key has two IDs")
            is_same_cell = self._account_cells.setdefault(welcome.account, cell_index) == cell_index
            require(is_same_cell, "an account is in two cells")

    def get_first_worker_id(self, worker_id):
        return next(other for other, key in self._keys.items() if key == self._keys[worker_id])

    def record_ban(self, worker_id):
        self._banned_keys.add(self._keys[worker_id])

    def is_banned(self, worker_id):
        return self._keys[worker_id] in self._banned_keys

    def check_cells(self, states):
        workers = {w.public_key: w for state in states for w in state.workers.values()}
        require(workers.keys() >= {*self._keys.values()}, "a worker is lost")
        is_in_force = all(workers[key].ban_index is not None for key in self._banned_keys)
        require(is_in_force, "P4b: a ban is lost")
        accounts = merge_accounts([[*state.accounts.values()] for state in states])
        credit = sum(account.consumed_count for account in accounts)
        consumed_count = sum(state.state_counts[SampleState.CONSUMED] for state in states)
        require(credit == self.earlier_consumed_count + consumed_count, "the credit is wrong")


class History:
    """One run."""

    def __init__(self, world, max_lag, volunteers):
        self.version = 0
        self.epoch = 0
        self.trained_ids = set()
        self.passed_ids = set()
        self.payloads = {}
        # The workers that have samples in the latest seal.
        self.sealing_worker_ids = []
        self._counters = world.counters
        self._max_lag = max_lag
        self._volunteers = volunteers
        # (step, sample ID) for each seal that began before the ban of the sample's worker.
        self._sealable = set()
        # The records of each batch that any rank has received, by step and index.
        self._batches = defaultdict(dict)
        self._task_ids = set()

    def begin_seal(self, step, claim):
        """Return the IDs that the batch may have."""
        records = [
            s.record for s in claim.samples if not self._volunteers.is_banned(s.record.worker_id)
        ]
        self._sealable.update((step, record.sample_id) for record in records)
        self.sealing_worker_ids = [record.worker_id for record in records]
        return {record.sample_id for record in records}

    def check_batch(self, batch):
        records = [sample.record for sample in batch.samples]
        first_records = self._batches[batch.step].setdefault(batch.index, records)
        require(first_records == records, "P3d: a replayed batch differs")
        self._counters["batch replayed"] += first_records is not records
        cell_indexes = {get_sample_cell_index(record.sample_id) for record in records}
        self._counters["batch from several cells"] += len(cell_indexes) > 1
        for sample, record in zip(batch.samples, records, strict=True):
            require(record.sample_id in self.passed_ids, "P2a: consumed without a verdict")
            require(sample.payload == self.payloads[record.sample_id], "P2a: another payload")
            versions = [segment.version for segment in record.segments] or [record.version]
            lag = batch.step - versions[record.context_token_count]
            self._counters["sample with context"] += record.context_token_count
            require(0 <= lag <= self._max_lag, "P2c: the lag is too high")
            require((batch.step, record.sample_id) in self._sealable, "P4a: sealed after a ban")

    def check_step(self, step, sample_ids):
        """Call once the root has published the weights that `sample_ids` gave."""
        require(step == self.version, "P3a: a version was skipped")
        records = [record for batch in self._batches[step].values() for record in batch]
        is_complete = sorted(sample_ids) == sorted(record.sample_id for record in records)
        require(is_complete, "P3d: the step's samples are not those that were sealed")
        for record in records:
            require(record.task_id not in self._task_ids, "P2b: a task is consumed twice")
            self._task_ids.add(record.task_id)
        self.trained_ids.update(sample_ids)
        self.version += 1
        self._counters["sample consumed"] += len(sample_ids)

    def check_cell(self, state):
        """The steps before `state.version` are final in both the cell and the lineage."""
        steps = {
            record.sample_id: step
            for step in range(state.version)
            for batch in self._batches[step].values()
            for record in batch
        }
        require(steps.keys() <= self.trained_ids, "P3d: a sealed batch is not in the lineage")
        for sample in state.samples:
            is_final = sample.state is SampleState.CONSUMED and sample.step < state.version
            expected_step = sample.step if is_final else None
            require(steps.get(sample.sample_id) == expected_step, "P1a: a sample has a wrong state")
            require(sample.state is not SampleState.REJECTED, "P1a: a good sample was rejected")
