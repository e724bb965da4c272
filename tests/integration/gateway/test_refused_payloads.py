"""A payload whose commit the ledger refuses."""

import aiohttp

from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason
from rollex.protocol.messages import (
    SESSION_PATH,
    Commit,
    Committed,
    Demand,
    Grant,
    Refusal,
    Reveal,
)
from rollex.protocol.signing import compute_commitment, sign_commitment
from tests.integration.gateway.test_limits import attach_worker, exchange_message
from tests.support.known_issues import mark_known_issue
from tests.support.learners import PAYLOAD
from tests.support.volunteers import open_memory_cluster


@mark_known_issue("a lease's first payload is stored before the ledger checks its commit")
async def test_payload_with_a_wrong_weights_hash_is_not_stored():
    async with (
        open_memory_cluster() as cluster,
        aiohttp.ClientSession() as http,
        http.ws_connect(cluster.urls[0] + SESSION_PATH) as socket,
    ):
        key, run_id = await attach_worker(cluster, socket), cluster.state.run.description.run_id
        [lease] = (await exchange_message(socket, Demand(0, 1, 0), Grant)).leases
        terms = lease.sample_id, lease.task_id, lease.seed, 0, bytes(32)
        salt, digest = bytes(16), compute_digest(PAYLOAD)
        commitment = compute_commitment(
            run_id, bytes(key.verify_key), Commit(*terms, b"", b""), bytes(32), digest, salt
        )
        commit = Commit(*terms, commitment, sign_commitment(key, commitment))
        reply = await exchange_message(socket, commit, Committed | Refusal)
        if isinstance(reply, Committed):
            reply = await exchange_message(socket, Reveal(lease.sample_id, salt, PAYLOAD), Refusal)
        if reply.reason is not Reason.WRONG_WEIGHTS:
            raise RuntimeError(f"expected a refusal for wrong weights, but got {reply}")
        assert not any(PAYLOAD in blob for blob in cluster.stores.blobs.values())
