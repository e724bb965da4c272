# A trainer that is not bit-exact, and a checkpoint that takes 20 s

## Problem

In 0.6.0 a checkpoint had to commit with its version, or the steps since the last one had to replay to the same hashes. A GPU trainer can do neither cheaply.
One that checkpointed every fourth step was killed at version 6, and then failed at every restart. Checkpointing a 1.5B model with Adam at every version writes about 20 GB first:
by calculation, 20 s of that on top of a 30 s step is a step rate of 0.6. Status said only that the learner "is down or busy".

## How a checkpoint finishes late

| Option | Verdict |
|---|---|
| A public `add_checkpoint(version, checkpoint)` | The trainer would have to order its calls. The ledger ignores a checkpoint that is older than the latest, and so would never release its file. Not built |
| A future in `TrainerState` | The write starts before the publication, so a refused version leaves a file. Nothing bounds the pending copies of the state. Not built |
| **A function in `TrainerState`** | The client starts it after the publication and runs one at a time. Under `disk_limit_mb` it can run the function first, with no code in the trainer. It is never called for a version that is dropped |

`rollex bench run benchmarks/workloads/smoke.toml` with 30 workers, 30 s steps, a checkpoint at every version and a kill of the learner at 312 s. The checkpoint sleeps, so
the figure leaves out copying the state and the write's use of the disk. One run each, side by side on three busy cores:

| `learner.checkpoint_duration_s` | Step rate | Violations |
|---|---|---|
| 0, committed with its version | 0.9977 | 0 |
| 20 | 0.9978 | 0 |

A checkpoint is now being written for most of the run, so most crashes would leave a partial file of 20 GB. A file that the ledger does not list cannot simply be deleted,
because a restored ledger does not know of later backups. But no ledger can name an *unfinished* one. So each has a locked marker file, and the next writer deletes those whose lock is free.
Some shared file systems lock only per machine. The deleter therefore renames the marker first, and a writer that finds its marker gone fails instead of publishing.

TRL saves from the live model, so it gets `checkpoint_every_steps` instead.

## A checkpoint that really writes

A trainer alternated 30 s steps without and with a checkpoint, on a local cluster with one worker. Its compute was sleeps of 2 ms, which need the GIL but no core, as with a GPU.
It cloned 0.9 GB of tensors, and its function saved, synced and hashed them repeatedly for 20 s: 11 to 12 GB for each checkpoint. The machine was busy with other work.

| Steps | Durations | Of which the copy |
|---|---|---|
| Without a checkpoint | 30.05, 30.16, 29.97, 29.94 s | |
| With one | 31.19, 30.85, 30.89 s | 0.49 to 0.55 s |

That is a step rate of 0.969, just outside the target of 3%. The copy grows with the state: at this speed, 20 GB would take 11 s.
An attempt with matrix products as the compute gave no figure, since steps without a checkpoint varied from 33 to 73 s.

**The copy was the cause that grows, and it is unnecessary.** Most of its time is page faults: cloning 0.94 GB took 0.66 s, and copying into kept buffers 0.25 s. But parameters and moments
change only in the optimizer's update, at the end of the next step. So train_huggingface.py now writes the live tensors, and waits for the checkpoint before that update. That also saves three times the model in memory.
The FSDP example keeps its copy, which is the gather that it needs anyway. A write that outlasts a step's passes now delays the update; before, it delayed the publication just after it.

`benchmarks/deferred_checkpoints.py` repeats the experiment, with the trainer, the writer, a cluster and a worker on 2 cores of a machine with a load average of 45 to 50. Modes alternate. In seconds:

| Mode, on the disk | Steps | Copying | The trainer's thread waits for a core | Step rate |
|---|---|---|---|---|
| No checkpoint | 30.47, 30.40, 30.51 | | 0.24, 0.23, 0.30 | |
| Clone | 31.39, 31.18, 30.75 | 0.43, 0.46, 0.19 | 0.92, 0.81, 0.65 | 0.979 |
| Live tensors | 31.10, 31.07, 30.69 | | 0.89, 0.77, 0.56 | 0.984 |

The remaining loss of 0.49 s equals the additional wait for a core, 0.48 s. I had suspected the GIL. But beside a `save_file` of 0.55 s, a thread of 2 ms sleeps lost 0.02 s, against 0.006 to 0.018 s when idle.
The 0.005 between the two modes is within the spread of these runs; the copy's own time is the better measure of the gain.

An earlier run wrote to tmpfs, where the writer never blocks and so takes a whole core. It did not record the wait for a core, and other programs could use the same two, so it is void:

| No checkpoint | Clone | Kept buffers | Live tensors |
|---|---|---|---|
| 30.90, 30.81, 30.91 | 32.25, 32.53, 31.66 | 41.73, 32.73, 31.52 | 42.50, 31.38, 30.83 |

The two steps of 42 s were consecutive, and in the first the copy took ten times as long as usual. Their cause was not found.

## Files that are complete but not committed

At first, an exception or Ctrl-C cancelled the commit, while the thread wrote its file to the end. Nothing ever released that file.
Closing the client now commits it. A checkpoint that will never be committed is reported to the ledger, which lists it as released for the next trainer.

That leaves two cases, each with an expected failure in tests/integration/learner/test_uncommitted_checkpoints.py: a kill between the end of the write and the commit, and the end of the run.
A deferred checkpoint is exposed to the first only for one command's latency, or during an outage. One that commits with its version is exposed while the delta is computed and stored.

No rule can delete all of these files safely. Take two histories with a backup A, after which the trainer finishes a file and sends its commit. In one, the trainer is killed and the command is lost. In the other, it is applied,
the trainer is killed before the reply, and a backup B names the file. Then A is restored on new machines. The ledger and the trainer's directory are the same in both, and only B, which is off site, needs the file.

| Partial rule | Why it was not built |
|---|---|
| Delete what the ledger does not list | It deletes B's file |
| Keep the locked marker until the client sends the commit | The client knows only a URI. A trainer that publishes a file inside the path, or the path inside a `bytes` checkpoint, would have its committed checkpoint deleted |
| The client writes a marker with the run ID, and a later session of that run releases the file | Safe, since a restore changes the run ID. It covers neither the time before `publish_version` nor the end of a run, and the client would write beside URIs that it does not own |
| Repeat a refused release as a client of the next run | The same refusal follows a restore, after which the file may be the only copy of the newest model |
| Announce the path to the ledger before the write; the end of the session releases it, and a restore forgets it | Safe, and it covers both cases except across a restore. It needs a new command, and a `create_checkpoint_path` that belongs to the client. This is the design to build |

## Replay without the comparison

`run.allow_inexact_replay` is a run setting and not an argument of `open_session`, so that an operator can free a stuck run without changing the trainer, and the ledger can allow another number of ranks.

It is off by default. The comparison is the only check that a checkpoint holds the whole state: one that lacks the optimizer's moments would otherwise train on silently.

A checkpoint of a version that was recomputed differently is dropped. Committing it would shorten a second replay, but `run new --from-version`, `weights export` and `confirm_weights`
all rely on a checkpoint having its version's published weights.

## The last error

It is in the root, so it needs no admin port on the trainer. Only a step's first report is kept, because the other ranks then fail in their collectives.
An exception can quote a URL with a token, and the dashboard can be public, so the dashboard and the stall's cause say only that the learner has failed.
