"""The voter.json of each verifier host: its name, and the hosts that must count as voters."""

from collections import defaultdict
from collections.abc import Container, Sequence
from pathlib import Path

import msgspec
from msgspec import UNSET

from rollex.cluster.config.credentials import (
    Credential,
    list_limited_roles,
    read_voter,
    write_credential,
)
from rollex.cluster.config.schema import Voter, load_config
from rollex.cluster.files import delete_file
from rollex.protocol.roles import Role

FAULT_MASKING_VOTER_COUNT = 3
# Those of a host that was given no role, and that therefore may never run a verifier.
DEFAULT_ROLES = [Role.VERIFIER, Role.LEARNER, Role.DASHBOARD]


def write_voter(host_directory: Path, *, is_standby: bool) -> None:
    """`update_voters` must follow, to complete `required_hosts` on every host."""
    host = host_directory.name
    _store_voter(host_directory, Voter(host, is_standby, [host]))


def delete_voter(host_directory: Path) -> None:
    for credential in (Credential.VERIFIER_SECRET, Credential.VOTER):
        delete_file(host_directory / "credentials" / credential)


def list_voters(host_directories: Sequence[Path], cell_index: int) -> list[Voter]:
    return [
        voter
        for directory in host_directories
        if (voter := _find_voter(directory)) and cell_index in _list_voter_cells(directory)
    ]


def update_voters(host_directories: Sequence[Path]) -> None:
    """Tell each verifier host the required hosts of its cells."""
    voters = {path: voter for path in host_directories if (voter := _find_voter(path))}
    indexes_by_directory = {directory: _list_voter_cells(directory) for directory in voters}
    hosts_by_cell: dict[int, list[str]] = defaultdict(list)
    for directory, voter in voters.items():
        # The file of a standby from 0.7.0 does not list it.
        if voter.is_standby or voter.host in voter.required_hosts:
            for index in indexes_by_directory[directory]:
                hosts_by_cell[index].append(voter.host)
    for directory, voter in voters.items():
        own_hosts = {index: hosts_by_cell[index] for index in indexes_by_directory[directory]}
        first_hosts = next(iter(own_hosts.values()), voter.required_hosts)
        updated = Voter(
            voter.host, voter.is_standby, first_hosts, own_hosts if len(own_hosts) > 1 else UNSET
        )
        if updated != read_voter(directory / "credentials"):
            _store_voter(directory, updated)


def describe_uncounted_standbys(
    host_directories: Sequence[Path], counted_hosts: Container[str]
) -> str | None:
    """Name the standbys from 0.7.0 that have never started. No other host's file lists them."""
    voters = [voter for directory in host_directories if (voter := _find_voter(directory))]
    hosts = [
        voter.host
        for voter in voters
        if voter.is_standby
        and voter.host not in voter.required_hosts
        and voter.host not in counted_hosts
    ]
    if not hosts:
        return None
    return (
        f"the standbys {', '.join(hosts)} do not count as voters, so one faulty host can ban "
        "honest workers; start `rollex verifier` on them"
    )


def _list_voter_cells(host_directory: Path) -> list[int]:
    return load_config(host_directory).list_cell_indexes(Role.VERIFIER)


def _find_voter(host_directory: Path) -> Voter | None:
    """A host has no file yet if it was given no role, or was provisioned before 0.7.0."""
    directory, host = host_directory / "credentials", host_directory.name
    if Role.VERIFIER not in (roles := list_limited_roles(directory)):
        return None
    return read_voter(directory) or Voter(host, False, [] if roles == DEFAULT_ROLES else [host])


def _store_voter(host_directory: Path, voter: Voter) -> None:
    content = msgspec.json.encode(voter) + b"\n"
    write_credential(host_directory / "credentials", Credential.VOTER, content)
