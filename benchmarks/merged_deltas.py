"""Print the size of the delta between two safetensors files, and its entropy.

    python -m benchmarks.merged_deltas BASE TARGET [TARGET ...] [--int4]

The entropy is that of independent differences, with one distribution for each tensor. `--int4`
first reduces each int8 tensor to 4 bits and packs two weights in a byte.
"""

import argparse
import math
from pathlib import Path

import numpy as np
import safetensors.numpy

from rollex.weights.format.delta import encode_delta
from rollex.weights.format.tensors import list_tensors


def pack_int4(data: bytes) -> bytes:
    tensors = {}
    for tensor in list_tensors(data)[1:]:
        if tensor.dtype == "I8":
            values = np.frombuffer(data, np.uint8, tensor.size, tensor.offset) >> 4
            tensors[tensor.name] = values[0::2] | values[1::2] << 4
    return safetensors.numpy.save(tensors)


def compute_entropy_bytes(base: bytes, target: bytes) -> float:
    bit_count = 0.0
    for tensor in list_tensors(target)[1:]:
        width = tensor.element_width
        old, new = (
            np.frombuffer(data, f"<u{width}", tensor.size // width, tensor.offset)
            for data in (base, target)
        )
        is_changed = old != new
        counts = np.unique(new[is_changed] - old[is_changed], return_counts=True)[1].tolist()
        counts.append(len(old) - sum(counts))
        bit_count += sum(count * math.log2(len(old) / count) for count in counts if count)
    return bit_count / 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--int4", action="store_true")
    arguments = parser.parse_args()
    convert = pack_int4 if arguments.int4 else bytes
    base = convert(arguments.paths[0].read_bytes())
    for path in arguments.paths[1:]:
        target = convert(path.read_bytes())
        size = sum(map(len, encode_delta(base, target)))
        print(
            f"{path.name}: {size} bytes, {size / len(target):.4%} of the file, "
            f"{size / compute_entropy_bytes(base, target):.3f} times the entropy"
        )


if __name__ == "__main__":
    main()
