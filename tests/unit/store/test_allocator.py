import platform
import subprocess
import sys

import pytest

SCRIPT = """
import resource
from rollex.ledger.allocator import retain_freed_memory

retain_freed_memory(2**27, {max_allocation_bytes})
for _ in range(2):
    fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    buffers = [bytearray(2**20) for _ in range(32)]
    del buffers
    print(resource.getrusage(resource.RUSAGE_SELF).ru_minflt - fault_count)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="mallopt is specific to glibc")
@pytest.mark.parametrize("max_allocation_bytes", [2**23, None])
def test_second_burst_of_buffers_reuses_the_pages_of_the_first(
    max_allocation_bytes: int | None,
) -> None:
    script = SCRIPT.format(max_allocation_bytes=max_allocation_bytes)
    output = subprocess.check_output([sys.executable, "-c", script])
    first_fault_count, second_fault_count = map(int, output.split())
    assert second_fault_count < first_fault_count / 10
