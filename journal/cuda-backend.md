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

A step changes about 0.1% of 7.6 GB. The engine's process sees only the updated buffer.

| Design | Cost for 7.6 GB | |
|---|---|---|
| Decode the delta again in the engine's process, and scatter it | 0.5 core-seconds, and 38 MB on the bus | Not built: it needs the delta files and their route from the weight store |
| Upload everything through pinned buffers, on 4 threads | 1.3 to 1.5 core-seconds, and 7.6 GB on the bus | Chosen for new versions |
| Record the XOR during that upload | 61 MB of host memory per version | Chosen for earlier versions |

The CPU times are 16 times those for 476 MB on a busy EPYC. By the buses' nominal rates, an upload takes about 0.35 s on PCIe 4.0 x16,
and 1.2 s on 3.0 x8: 1% and 4% of a 30 s step. The first design is the next step for narrow buses.

The first version of the third design would have kept a flipped bit for good, since the engine takes its
reference for hardware faults after each change. A checksum now makes it upload instead.

## Open

- Graphs, streams and pinned memory have never run, and `cuda_backend.py` has run only with CPU substitutes.
- The rules of `tiling.py` are estimates. `benchmarks/cuda_tiles.py` compares them with about 100 other tilings for each matrix.
- For sm_90, Triton 3.6 waits after each int8 `wgmma` group, so prefill overlaps only between programs. The gated product's 128-row tile
  takes 148 registers in each of 8 warps, which leaves one program per multiprocessor. Try 4 warps there first, and cuBLAS for the plain products.
