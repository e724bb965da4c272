"""CPU time per role and sample."""

from collections.abc import Mapping

# The roles that stand in for volunteers.
_LOAD_ROLES = ("fleet", "load")


def get_child_role(role: str) -> str:
    """A replica's descendants are its applier and the forks that write snapshots."""
    return "applier" if role == "replica" else role


def compute_cpu_us_per_sample(cores: Mapping[str, float], samples_per_s: float) -> dict[str, int]:
    """`cores` is by role. The result also has "servers", the sum of all but the volunteers."""
    if not samples_per_s:
        return {}
    server_cores = sum(count for role, count in cores.items() if role not in _LOAD_ROLES)
    counts = [*sorted(cores.items()), ("servers", server_cores)]
    return {role: round(1e6 * count / samples_per_s) for role, count in counts}
