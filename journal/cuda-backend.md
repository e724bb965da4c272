# The CUDA backend

## Problem

A GPU must give the bits of the NumPy reference at every batch size, and still beat bfloat16. Volunteers have
home cards, so nothing may require Hopper, and a program may use 99 KB of shared memory.

**No figure here is from a GPU.** None could be had. The evidence is Triton's interpreter, and the compiler's output.

## Exactness

| Hazard | Handling |
|---|---|
| Fused multiply-add | `launch_kernel` turns it off. `ptxas` may fuse an `add.f32` without `.rn`, so the test rejects those too |
| Approximate division and root | `div_rn`, `sqrt_rn` |
| `rint` is a library call that the interpreter lacks | Adding 1.5 × 2^23. Sampling weights exceed its range and use 2^23 |
| Flush to zero | Only `ceil` has it, and a score is 0 or above 2^-90 |
| The Hadamard transform's order | A partner is the wrapping sum of a pair's bits less one's own, which needs no change of layout |
| A compiler fault in one tiling | The probe's small model reaches only some tilings, so a self-test compares all padded batch sizes on the real shapes |

All kernels of a 7B shape, 29 to 35 of them, compile for sm_80, sm_86, sm_89, sm_90 and sm_120, each with at least one of Triton 3.6, 3.7 and 3.9.
That takes 17 to 42 s of one core. For the home cards they need at most 72 KB of shared memory. In the interpreter, a prefill
gave the fixed digests of two of the three test architectures, in 100 s each; the third was not tried. The tests therefore compare shorter steps.

## Design

- **One graph for the layers and one for the sampler,** keyed by padded sizes. Every index is in one device array, so a step is two
  small uploads, two graph launches and one download. Mixed steps get graphs too, since a layer has 10 to 12 launches.
- **Split products store partial sums,** which the next kernel adds. Atomic additions are exact too, but need a cleared buffer.
- **SwiGLU and the rotation are the epilogue of their product.** The quantization needs the whole row's maximum, so it is a second kernel.
- **Small batches divide a sequence's pages among programs.** The specification makes a page's result independent of the others for this.
- **`top_p` is a radix selection** in three passes over integer weights, with no sort.
- **Matrix sizes are run-time arguments,** so that the probe and the real model share compiled kernels.

Machine instructions per page of decode attention, summed over the warps, for sm_90 with 7 query heads to a key head:

| Lanes | 4 warps | 1 warp |
|---|---|---|
| 16 | 2,564 | 1,687 |
| 8 | 1,872 (chosen) | 1,050, with 227 registers |

An H200's multiprocessor can issue about 3,600 while it receives a page. With three pipeline stages the compiler kept one page
in shared memory, because the page table's load takes stages too; five keep two.

## Changing version

A step changes about 0.1% of 7.6 GB. At first the engine's process saw only the updated buffer, and uploaded all of it. By the buses' nominal rates,
that takes about 0.35 s on PCIe 4.0 x16, and 1.2 s on 3.0 x8. For verifiers, the upload also recorded the XOR of the two versions. That design is
in the parent of the commit "Apply deltas on the GPU instead of uploading each version".

Now the weight store attaches to each version the last deltas that led to it, in shared memory. The backend decodes only their offsets, reads the bytes at those offsets
from the new version, and scatters them on the device. Adding the deltas' differences would save that read. But offsets alone work in both directions and in any order,
so one mechanism serves workers, skipped versions and verifiers, and the XOR records are gone.

CPU seconds for 474 MB, with host tensors in place of the device's and without the checksum, three runs each on a busy core:

| | 0.1% changed, a delta of 0.8 MB | 0.25%, 1.8 MB | Bytes on the bus, at 0.1% |
|---|---|---|---|
| Upload | 0.15 to 0.18 | 0.15 to 0.17 (two runs) | 474 MB |
| Delta | 0.029 to 0.045 | 0.083 to 0.084 (two runs) | 2.4 MB |
| A delta that is already decoded | 0.017 to 0.026 | | 2.4 MB |

The upload has four threads and the delta one, so the store attaches deltas only up to 1/256 of the model, which is the second column.

In one run of a real cluster with a tiny model, the engines also kept such host tensors and compared them with the shared buffer after every change. All were equal.
The worker took 15 of 18 versions by delta, and the verifier 44 of 68.

Unlike an upload, a delta keeps a bit that has flipped on the device, and the engine takes its reference for hardware faults after each change.
So the backend first compares the sum of the device's words with that after the last change, and uploads if they differ.

A delta's shared buffer lives only as long as its versions, and Linux reuses its path under `/proc`. A child that opened it late could have got another delta, so a handle now has the inode too.

## Open

- Graphs, streams and pinned memory have never run, and `cuda_backend.py` has run only with CPU substitutes.
- The rules of `tiling.py` are estimates. `benchmarks/cuda_tiles.py` compares them with about 100 other tilings for each matrix.
- For sm_90, Triton 3.6 waits after each int8 `wgmma` group, so prefill overlaps only between programs. The gated product's 128-row tile
  takes 148 registers in each of 8 warps, which leaves one program per multiprocessor. Try 4 warps there first, and cuBLAS for the plain products.
