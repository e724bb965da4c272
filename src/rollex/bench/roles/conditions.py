"""Settings that the injector changes while a process runs, in memory that the two share.

They live in a file, so they also apply to a process that starts or restarts during a fault.
"""

import ctypes
import inspect
import mmap
import os
from pathlib import Path
from typing import Self, TypeVar


class SharedStructure(ctypes.Structure):
    """Every field is one aligned double, so a reader never sees half of a change."""

    @classmethod
    def open_file(cls, path: Path) -> Self:
        """Map `path`. The fields of a new file are 0."""
        with path.open("a+b") as file:
            os.ftruncate(file.fileno(), ctypes.sizeof(cls))
            return cls.from_buffer(mmap.mmap(file.fileno(), ctypes.sizeof(cls)))


_Structure = TypeVar("_Structure", bound=SharedStructure)


def define_double_fields(cls: type[_Structure]) -> type[_Structure]:
    """Make each annotated name of `cls` a field of type double."""
    cls._fields_ = [(name, ctypes.c_double) for name in inspect.get_annotations(cls)]
    return cls


@define_double_fields
class NodeConditions(SharedStructure):
    # The least time per fsync, if it exceeds the workload's.
    fsync_ms: float
    is_disk_full: float
    is_fsync_failing: float
    clock_offset_s: float
    # Time 0 of the run on this host's monotonic clock; 0 until the run begins.
    started_at: float
    # Asks the learner to publish its current step and exit.
    is_finishing: float
    # 1 + the index of the `Trigger` at which the learner sets `is_at_trigger`, and then blocks
    # until this is 0 again.
    armed_trigger: float
    is_at_trigger: float


@define_double_fields
class LinkConditions(SharedStructure):
    """The link from a node that dials to a node that listens. Overlapping faults add up."""

    request_block_count: float
    reply_block_count: float
    reply_drop_probability: float
