"""The backend for NVIDIA GPUs, in Triton: docs/reference/engine.md. It needs the extra `cuda`."""

from rollex.protocol.errors import ConfigError

try:
    from rollex.policies.int8.cuda.devices import list_devices
except ModuleNotFoundError as error:
    raise ConfigError(f"{error}; on Linux, `pip install 'rollex[cuda]'` adds it") from error

__all__ = ["list_devices"]
