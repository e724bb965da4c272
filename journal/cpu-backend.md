# The int8 engine's CPU backend

**Problem.** A prototype in Numba, with PyTorch's `_int_mm`, decoded 1.4 to 2.2 times as fast as llama.cpp. But it needed PyTorch, was silently
wrong without VNNI, and its portable product audited more slowly than float32. The backend must also read the weights in place, because deltas overwrite them.

**Method.** Four virtual cores of an Emerald Rapids Xeon, on a machine whose other 28 were overloaded. The same code varied by up to a half from
minute to minute, so variants alternated step by step in one process. Compare figures only within a row. They are medians in milliseconds, on seeded weights.
"Decode 32" is one step of 32 sequences at position 150, and "prefill" one of 256 rows. [docs/reference/engine.md](../docs/reference/engine.md#the-cpu-backend) has the end-to-end figures.

## llvmlite without Numba

Every hot loop needs explicit vectors, so Numba would only have supplied loops around intrinsics. A layer of 280 lines over llvmlite's builder supplies those too.
Numba was not timed against it. What it gives:

- All kernels compile in 1.0 to 1.6 s, once per process, because shapes are arguments. That is too little to keep executable code in a cache on disk.
- The probe, on a small model, runs the same machine code as the real model.
- The instruction set is an argument, so one process tests all that the machine has, and cross-compiles the others.
- No threading layer is needed. A step is a table of about ten phases per layer, which native code walks. Python takes 0.4 ms per step in the backend, under a profiler.

The price is that llvmlite has no wheel for Intel Macs since 0.46.

## The matrix product on vectors

The first version took dot products along rows of weights, and reduced each sum's lanes at the end. It is in the commit "Add the int8 engine's CPU backend".
The second packs a panel of 32 weight rows in scratch memory, and broadcasts activations. The table has the products' time alone, for 135M.

| Instruction set, rows | Dot products | Packed panels | Packing skipped, as with a tiled file |
|---|---|---|---|
| AVX-512 VNNI, 1 | 4.0 | 4.8 | 3.7 |
| AVX-512 VNNI, 8 | 6.2 | 7.3 | 6.4 |
| AVX-512 VNNI, 32 | 13.4 | 13.4 | 14.1 |
| AVX-512 VNNI, 256 | 74 | 60 | 68 |
| AVX-VNNI, 32 | 18.4 | 17.5 | |
| AVX-VNNI, 256 | 120 | 101 | |
| AVX2, 1 | 4.3 | 5.4 | 4.4 |
| AVX2, 32 | 74 | 58 | 56 |
| AVX2, 256 | 363 | 272 | 255 |

Packed panels won, because workers and verifiers run batches and attention uses the same inner loop. **They lose 10 to 35% at up to 4 rows**, or 8 with VNNI, and 58% at
one row of a 1.5B shape on AVX2 (51 against 80). A tiled file would recover that, but gained at most 11% at 32 rows or more in any run (AMX was not tried with one), so the file stays row-major.
Up to 4 rows now [skip the packing](#batches-of-one-to-four).

**AVX2 has no exact byte product.** `vpmaddubsw` saturates, and the usual remedy, `vpsignb`, makes four instructions per 32 products. With the weights plus 128 as the unsigned operand,
a pair saturates only if its two activations sum to more than 128 in magnitude. After the Hadamard transform that should hold for about 1% of pairs. Moving them to a list per row leaves three
instructions. The list took 4% of the kernel's time. Sign extension to 16 bits, and Winograd's inner product, also count four instructions, and were not built.

**A wrong guess:** that LLVM would order the loads to fit the registers. AVX-VNNI first took 26.7 for 32 rows. Loading the smaller operand set first gave 17.5.

**A second design for AVX2** sums several `vpmaddubsw` in 16 bits before it widens them. The sums wrap, and a term per row and group cancels the weights' offset. They are exact if the
norms of a group's weights and activations multiply to less than 2^15, and exceptions would join the row's list. A prototype without those checks bounds its gain. CPU time of a whole step, on one thread:

| Products per 16-bit sum | Instructions per 32 products | Decode 32 | Prefill of 128 |
|---|---|---|---|
| 2 (kept) | 3 | 145 | 385 |
| 8 | 2.5 | 137 | 390 |
| 16 | 2.25 | 137 | 376 |

I had expected 12 to 20%. By my count, checking the weights' norms alone would cost 9% of the products at 32 rows, so it was dropped. Processors with one integer multiplier, such as Zen 2, might gain more.
**So AVX2 cannot reach 6 times 0.6.0 here.** Its peak is only twice that of float32, and the products ran at 35 billion per second on one thread, and 46 at best, against a measured peak of 47 to 53.
They are about three quarters of a decoding step. Through the worker, the roofline itself is 4.9 times 0.6.0.

## Batches of one to four

SmolLM2-360M read its weights at 15 to 16 GB/s with one sequence, on 2 cores whose bandwidth is 22.5. The products were 97% of the step. A panel is packed before it is used, and a task's first panel is not prefetched.

Up to 4 rows now take dot products along the weights' rows, as the first version did. A task's columns are divided into four streams, each read in order and prefetched 1 KiB ahead. Without VNNI it uses `vpsignb`,
since the fourth instruction costs nothing when memory is the limit. Whole steps at position 150 on 2 threads, before and after, alternating in one process, with a distance of 2 KiB:

| Instruction set | 360M, 1 row | 360M, 4 rows | 1.5B shape, 1 row | 1.5B shape, 4 rows |
|---|---|---|---|---|
| `amx` | 23.0; 17.7 | 24.7; 20.2 | 95; 69 | 98; 76 |
| `avx512-vnni` | 21.8; 16.9 | 26.7; 21.8 | 92; 66 | 98; 79 |
| `avx-vnni` | 25.0; 17.5 | 31.1; 24.4 | 107; 70 | 128; 86 |
| `avx2` | 24.6; 18.9 | 32.2; 25.1 | 116; 79 | 151; 98 |

One row is now at 78 to 96% of the measured bandwidth. With 135M, `ssse3` went from 13.6 to 8.6 at one row, but **from 23.4 to 25.5 at four**; `portable` gained 14 to 21%. Compiling typically takes 0.2 s longer, and 0.65 s for `portable`.
The probe has a step for each row count, since each is separate machine code. `neon-dotprod` gave the fixed digests under QEMU again, and was not timed.

| Variant | Result | Kept |
|---|---|---|
| A distance of 512 B, 1 KiB or 4 KiB | 1 KiB was fastest in 6 of 8 cases, by up to 7% | 1 KiB |
| The same code up to 8 rows | At 8 rows: 1.5B took 92, not 109, with `avx512-vnni`, but 187, not 152, with `avx-vnni`; 135M took 22.7, not 19.2, with `avx2`. At 5 rows, 1.5B gained 4 to 28% | No. The limit would depend on the depth and the register count, and compiling takes 0.5 s more |

Through the worker, on one core with the servers on another, SmolLM2-360M at a batch of one generated these tokens per second, in alternating runs:

| | Before | After |
|---|---|---|
| `amx` | 22.4, 20.9, 20.8 | 26.9, 29.7, 29.1 |
| `avx2` | 16.6, 17.2, 14.8 | 20.7, 20.9, 19.4 |

A further `avx2` pair, 15.0 and 14.9, and a first run of 32 sequences, 106, are void: a test suite was seen on both cores just after that pair.

## Very long prompts

With 7,800-token prompts, the same worker generated 3.0 tokens/s at a batch of one, and its backend's step times add up to 3.0 as well. So nothing outside the kernels grows with the prompt.
Attention is linear in the position: on one thread, 256 rows took 37, 401, 748 and 1,486 at positions 0, 1,900, 3,800 and 7,500, beside 240 to 330 for the products.

That is about 100 ns for each query and page. By my count the specification needs about 160 vector instructions for that, or 30 ns on a core that has no busy sibling, so there may be a factor of 2 to 3 left. It was not attempted.
Decoding has one attention task for each sequence and key-value head, so a single long sequence uses at most 2 to 8 threads there. Two cores could not show what that costs.

## AMX

Row-major weights can only be the first operand, so each thread packs the activations, and transposes the sums.

| Change | Case | Before | After | Kept |
|---|---|---|---|---|
| Prefetch the next panel | 135M, decode 32, products | 10.8 | 7.3 | Yes |
| Prefetch in 4 streams, not 1 | 1.5B, decode 32, products | 73 | 59 | Yes. 2 streams gave 69, and 8 gave 65. The vector product gained nothing at 32 rows |
| Load activations past the L1 cache | 1.5B, prefill, products | 318 | 288 | Yes |
| No prefetch beyond a task's last panel | 360M, decode 32 | 31.9 | 29.3 | Yes |
| Attention on tiles | Prefill at position 1,700, attention: 135M; 1.5B | 66; 128 | 56; 88 | From 12 queries |
| The same for 6 queries | 1.5B, decode 32 at 2,000, attention | 34 | 42 | No, probably because prefetches then come in bursts |
| Prefetch the outputs for writing | 135M, prefill, products, three tries | 29.8; 34.5; 98 | 27.3; 33.6; 106 | No |
| Prefetch every second line | 135M, decode 32 | 14.8 | 16.4 | No |
| Prefetch while storing the sums | 360M, decode 32 | 30.3 | 31.4 | No |
| Tasks of 128 KiB; 2 MiB, not 512 KiB | 1.5B, decode 32 | 93 | 100; 88 | No: large tasks would balance unequal cores badly |

**A second design** packs each panel of weights instead, and makes the activations the first operand, so no sum needs transposing. It gave equal results. On one thread, a step took 49 instead of 44
for decode 32, 79 instead of 78 for 128 rows, 169 instead of 170 for 256, and 351 instead of 387 for 512. Steps have about 256 rows, so it was dropped.

The peak is that of products within the L1 cache, which oneDNN does not approach here either. On one thread, the products of a 135M prefill took 104 with its `qlinear` on packed weights, and 81
with ours, in separate runs. Everything else in that step took 50, and 180 at position 1,500, where the peak would allow 20 for the products.

AMX stays far from its peak. For a 135M prefill the products took 34; with their outputs kept in the L1 cache, 26; without storing them, 23. Applying SwiGLU before the store would halve the largest output.
It was not built, since it could save about a tenth, on small models and server processors only. In attention, the specification's unfused softmax takes more time than the tile products.

## Threads

A thread claims tasks from one counter, polls 1,000 times when there is none, and then blocks. Polling 20 times as long gained 0 to 9%, which a volunteer's other programs would pay for.

| 135M, decode 32, AMX, on 4 cores | Tokens/s | CPU time per step, ms |
|---|---|---|
| 1 thread | 752 | 43 |
| 2 threads | 1,303 | 48 |
| 4 threads | 2,248 | 55 |
| 16 threads | 1,896 | 66 |
| 4 threads and 1 busy process | 1,600 | 57 |
| 4 threads and 4 busy processes | 956 | 55 |

An idle pool used at most 0.1 ms in half a second.

## Batch size

With the first version, 135M decoded 1,039, 1,554, 1,947 and 2,873 tokens/s on AMX at 8, 16, 32 and 64 sequences, and 1,237, 1,266, 1,516 and 1,525 on AVX-512 VNNI. AVX2 gained
nothing beyond 8. The default is 32, since only AMX gains beyond it and a larger batch makes each sample older.

## The policies alone

These are tokens per second on 4 virtual cores of a busy Emerald Rapids Xeon, as the median and range of three alternating runs. An audit covers a prompt and up to 256 sampled tokens.

| Model, instruction set | Work, prompt length | `int8` | `huggingface` 0.6.0 | llama.cpp Q8_0 | Share of the roofline |
|---|---|---|---|---|---|
| 135M, `amx` | Decode 1, 150 | 134 (130–165) | 16 (16–16) | 104 (101–135) | 55% of memory |
| | Decode 8, 150 | 1,020 (869–1,041) | 85 (83–86) | 438 (390–448) | 58% of memory |
| | Decode 32, 150 | 2,100 (2,015–2,214) | 186 (169–189) | 652 (607–752) | 39% of memory |
| | Decode 8, 2,000 | 508 (497–546) | 48 (44–50) | 102 (101–106) | 64% of memory |
| | Audit, 150 | 3,888 (3,858–3,964) | 459 (439–513) | 1,172 (1,119–1,230) | 9% of arithmetic |
| | Audit, 2,000 | 3,344 (3,137–3,510) | 624 (529–627) | 709 (688–782) | 9% of arithmetic |
| 135M, `avx512-vnni` | Decode 32, 150 | 1,460 (1,457–1,549) | | | 28% of arithmetic |
| | Audit, 150 | 2,447 (2,443–3,246) | | | 44% of arithmetic |
| 135M, `avx-vnni` | Decode 32, 150 | 1,312 (1,212–1,377) | | | 48% of arithmetic |
| | Audit, 150 | 2,023 (1,787–2,152) | | | 70% of arithmetic |
| 135M, `avx2` | Decode 32, 150 | 618 (577–632) | 170 (138–178) | 241 (222–246) | 46% of arithmetic |
| | Audit, 150 | 843 (639–884) | 350 (346–382) | 325 (297–330) | 59% of arithmetic |
| | Audit, 2,000 | 757 (708–766) | 424 (403–462) | 277 (275–283) | 60% of arithmetic |
| 360M, `amx` | Decode 32, 150 | 960 (743–993) | 81 (76–88) | 324 (321–352) | 43% of memory |
| | Decode 8, 2,000 | 252 (242–269) | | 53 (52–55) | 68% of memory |
| | Audit, 150 | 2,142 (2,018–2,149) | 210 (208–223) | 514 (496–549) | 14% of arithmetic |
| 1.5B shape, `amx` | Decode 32, 150 | 327 (316–340) | | 127 (122–127) | 50% of memory |
| | Decode 8, 2,000 | 108 (105–113) | | 37 (37–37) | 73% of memory |
| | Audit, 150 | 554 (522–563) | | 157 (150–160) | 15% of arithmetic |
| 7B shape, `amx` | Decode 32, 150 | 84 (76–84) | | 31 (30–32) | 57% of memory |

Empty cells were not measured. The policies run through their decoder and audit, with the sampler and without a network. llama.cpp (llama-cpp-python 0.3.38, built natively by Clang 19) computes only logits,
on random weights, with the better of its two attention kernels. For `avx2`, PyTorch and llama.cpp were limited to it too.

The roofline is the lower of two rates measured on the same cores: reading the weights and the cache at 33 GB/s, and multiply-adds at 5,536 (`amx`), 724, 379 or 187 (`avx2`) billion per second.

```sh
taskset -c 0-3 python benchmarks/int8_cpu.py --model DIRECTORY --huggingface-python PYTHON --llama-python PYTHON decode:32:150 audit:2000
taskset -c 0-3 python benchmarks/int8_cpu_roofline.py
```

## Through the worker

The table above left out the worker's processes, its reservations and the verifier's service. In a trace of the real worker on 3 cores, a batch of 32 took about 4.2 s, where the backend's step times add up to 3.9 s.
So the worker adds little, and nothing there was changed.

My first benchmark ran the servers and its own polling on the worker's cores, and got 574 tokens/s for one batch. It also timed the scorer's start, which takes a second.
Stopping the verifier's children, to keep audits out of that time, made the verifier replace them.

With long prompts, over half of the time is prefill. Sharing a prompt's pages within a group would not help, because a worker normally gets one task of each group.

## The baseline

llama.cpp (llama-cpp-python 0.3.38) built by GCC 12 dies of an illegal instruction on a processor with AMX: the compiler drops the stores of the tile configuration. The figures use Clang 19.

## Through the worker, against `huggingface` 0.6.0

These are tokens per second of a real worker and verifier with SmolLM2-135M, on 3 virtual cores of a busy Emerald Rapids Xeon. Each is the median and range of three alternating runs, or a single run.
A sample has up to 128 generated tokens. Generation counts only those, but its time includes the prompts and the submission. An audit counts the prompt too.

| Instruction set | Work | Prompt length | `int8` | `huggingface`, as of 0.6.0 | llama.cpp Q8_0 | Share of the roofline |
|---|---|---|---|---|---|---|
| `amx` | Generate 32 at once | 150 | 1,194 (952–1,253) | 113 (105–138) | 420 (306–428) | 28% |
| | Generate 8 at once | 2,000 | 136 (135–140) | 22 (21–25) | 37 (31–42) | 26% |
| | Audit | 150 | 4,092 (3,317–4,236) | 620 (476–1,256) | 1,254 (972–1,331) | 17% |
| | Audit | 2,000 | 3,635 (3,282–3,849) | 289 (266–291) | 817 (666–1,085) | 17% |
| `avx2` | Generate 32 at once | 150 | 350 (334–367) | 122 (120–123) | 135 (131–146) | 59% |
| | Generate 8 at once | 2,000 | 35 | 18 | 14 | 53% |
| | Audit | 150 | 957 (946–1,000) | 420 (395–445) | 318 (291–349) | 75% |
| | Audit | 2,000 | 799 | 167 | 306 | 73% |

- Each worker has one process with 3 threads. `int8` is timed over three batches, and `huggingface` over one. The `huggingface` verifier has 3 processes, which so few samples load unevenly, so its audit figures are rough.
- llama.cpp (llama-cpp-python 0.3.38, built by Clang) computes only logits, on random weights, with the better of its two attention kernels. For `avx2`, PyTorch and llama.cpp were limited to it too.
- The roofline takes each step at the slower of two rates measured on the same cores: reading the weights and the cache at 36 GB/s, and 3,028 (`amx`) or 159 (`avx2`) billion multiply-adds per second. It allows no time for softmax or sampling.

```sh
taskset -c 1-3 python benchmarks/int8_worker.py --server-core 0 --model DIRECTORY --huggingface-python PYTHON --llama-python PYTHON 32:150 8:2000  # and --avx2
taskset -c 1-3 python benchmarks/int8_cpu_roofline.py
```

With `avx2`, generation misses the target of 6 times 0.6.0, and so would the roofline.
