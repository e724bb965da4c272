"""The kinds of processor between which a machine's owner chooses."""

from enum import StrEnum


class DeviceKind(StrEnum):
    # A GPU if one is usable, and otherwise the CPU.
    AUTO = "auto"
    CPU = "cpu"
    CUDA = "cuda"
