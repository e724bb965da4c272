"""Asks the ledger which running processes a retirement of the earlier secrets would lock out."""

import asyncio
import contextlib
import dataclasses

import msgspec

from rollex.cluster.clients import ADMIN_TIMEOUT_S
from rollex.cluster.config.credentials import load_security
from rollex.cluster.config.schema import Config
from rollex.ledger.client.node_timeouts import SILENCE_TIMEOUT_S
from rollex.ledger.client.replica_protocol import Method
from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.transport.client import RpcClient
from rollex.transport.security import Security

_names_decoder = msgspec.msgpack.Decoder(list[str])


async def check_secrets_are_installed(config: Config) -> list[str]:
    """Raise `RollexError` if a process lacks the newest secret. Return the nodes not reached."""
    nodes = [
        (address, load_security(config.select_cell(index)))
        for index, cell in enumerate(config.list_cells())
        for address in cell.replica_addresses
    ]
    results = await asyncio.gather(*(_list_outdated_processes(*node) for node in nodes))
    if names := sorted({name for result in results for name in result or ()}):
        raise RollexError(
            f"these processes lack the newest secret, and would be locked out: {', '.join(names)}. "
            "Copy the credentials to their hosts, or pass --force if that is the intent"
        )
    return [address for (address, _), result in zip(nodes, results, strict=True) if result is None]


async def _list_outdated_processes(address: str, security: Security) -> list[str] | None:
    newest_secret = security.list_secrets(security.role)[0]
    try:
        await _call_node(address, security, Method.GET_NODE_STATUS)
    except (RefusedError, UnavailableError):
        return None
    try:
        newest_only = dataclasses.replace(security, secret=newest_secret)
        reply = await _call_node(address, newest_only, Method.LIST_OUTDATED_CLIENTS)
    except RefusedError as error:
        return [f"the ledger node at {address}"] if error.reason is Reason.UNAUTHENTICATED else None
    except UnavailableError:
        return None
    return decode_message(_names_decoder, reply)


async def _call_node(address: str, security: Security, method: Method) -> memoryview:
    client = RpcClient(address, security, silence_timeout_s=SILENCE_TIMEOUT_S)
    with contextlib.closing(client):
        return await client.call(method, timeout_s=ADMIN_TIMEOUT_S)
