"""Chooses the fastest device that reproduces the run's probe digest and has room for the model."""

import ctypes
import importlib
import logging
import sys
from collections.abc import Iterator

from msgspec.structs import replace

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.backend import PAGE_SIZE, count_page_bytes
from rollex.policies.int8.device import Device, count_weight_bytes
from rollex.policies.int8.engine import Int8Engine, count_pages
from rollex.policies.int8.probe import compute_probe_digest
from rollex.policies.int8.reference import ReferenceBackend
from rollex.policies.interface import EngineOptions
from rollex.protocol.devices import DeviceKind
from rollex.protocol.errors import ConfigError
from rollex.weights.cache.memory import read_memory_limit

# Until prompts arrive, the batch size assumes the first length, and the cache the second.
_TYPICAL_PROMPT_LENGTH = 4 * PAGE_SIZE
_LONG_PROMPT_LENGTH = 32 * PAGE_SIZE
_REFERENCE_BATCH_SIZE = 16
_REFERENCE_PREFILL_ROW_COUNT = 128
_CUDA_DRIVER_NAME = "nvcuda.dll" if sys.platform == "win32" else "libcuda.so.1"

logger = logging.getLogger(__name__)


def start_engine(
    architecture: Architecture, probe_digest: bytes, options: EngineOptions, max_tokens: int
) -> Int8Engine:
    """Raise `ConfigError` if no device of `options.device` is usable."""
    if options.max_memory_bytes is None:
        options = replace(options, max_memory_bytes=read_memory_limit() * 3 // 4)
    errors: list[str] = []
    for device in _list_devices(architecture, options, errors):
        try:
            if compute_probe_digest(architecture, device.create_backend) != probe_digest:
                raise ValueError("its results differ from those of the run")
            engine = _create_engine(architecture, device, options, max_tokens)
        # Drivers and compilers raise errors of many types.
        except Exception as error:
            errors.append(f"{device.name}: {error}")
            continue
        for detail in errors:
            logger.warning("the int8 engine uses %s, and not %s", device.name, detail)
        return engine
    raise ConfigError(f"the int8 engine has no usable device. {'. '.join(errors)}")


def _list_devices(
    architecture: Architecture, options: EngineOptions, errors: list[str]
) -> Iterator[Device]:
    kinds = [options.device]
    if options.device is DeviceKind.AUTO:
        kinds = [DeviceKind.CUDA, DeviceKind.CPU] if _has_cuda_driver() else [DeviceKind.CPU]
    for kind in kinds:
        try:
            package = importlib.import_module(f"rollex.policies.int8.{kind}")
            devices = list(package.list_devices(architecture, options))
            if not devices:
                raise ValueError("no such device was found")
        except Exception as error:
            errors.append(f"{kind}: {error}")
        else:
            yield from devices
    if DeviceKind.CPU in kinds:
        cache_bytes = (options.max_memory_bytes or 0) - count_weight_bytes(architecture)
        sizes = _REFERENCE_BATCH_SIZE, _REFERENCE_PREFILL_ROW_COUNT
        yield Device("cpu (NumPy)", ReferenceBackend, cache_bytes, *sizes)


def _has_cuda_driver() -> bool:
    """Without one, importing PyTorch would only cost time and memory."""
    try:
        ctypes.CDLL(_CUDA_DRIVER_NAME)
    except OSError:
        return False
    return True


def _create_engine(
    architecture: Architecture, device: Device, options: EngineOptions, max_tokens: int
) -> Int8Engine:
    typical_count, long_count = (
        count_pages(min(prompt_length + max_tokens, architecture.context_length))
        for prompt_length in (_TYPICAL_PROMPT_LENGTH, _LONG_PROMPT_LENGTH)
    )
    page_bytes = count_page_bytes(architecture)
    # The engine keeps one page for itself.
    fitting_count = device.cache_bytes // options.process_count // page_bytes - 1
    if fitting_count < typical_count:
        missing_mb = (typical_count - fitting_count) * page_bytes // 10**6 + 1
        raise MemoryError(f"the model and one sample need {missing_mb} MB more memory")
    batch_size = min(options.batch_size or device.batch_size, fitting_count // typical_count)
    # Prefetched leases join the batch at a change of version, and `max_tokens` may be raised.
    useful_count = max(2 * batch_size * long_count, count_pages(architecture.context_length))
    return Int8Engine(architecture, device, min(fitting_count, useful_count), batch_size)
