# A new run with the same volunteers

In 0.4.0 a new run meant a new data directory, so every invite, account and ban was lost.

| Option | Verdict |
|---|---|
| Export the volunteers, and import them into a new cluster | Not built: it needs every server stopped, and a ban between the two steps is lost |
| Keep several runs in one state | Not built: every table would gain a run ID, for data that a backup already keeps |
| One command that replaces the state by an empty one, except for the volunteers | Chosen |

The command lists the fields that it keeps, not those that it clears, so a field that is added later starts
empty. It first ends all work in flight with the code that prepares a backup. Nothing new was needed to fence
the old run's processes: their commands name its run ID, as after a restore. The stores would have stopped for
the same reason, all three at once, so they follow the first run's ID until a restore.

**Starting from a checkpoint.** The first idea was to hand the old checkpoint to the trainer's
`create_initial_state`. A trainer that ignored it would then silently start from scratch. Instead the ledger keeps
a checkpoint together with the artifacts of its weights, and `open_session` publishes both as version 0. The
trainer sees an ordinary resume. The cost is a snapshot and its deltas for each kept checkpoint, hence only two.

## Several cells

At first a cluster with cells refused the command, on the belief that all cells must end the run at the same point. They need
not. The only thing of the old run that survives is credit, and the root already knows which batches it has committed.

| Option | Verdict |
|---|---|
| Require every cell to be up, and end the run in each | Not built: a failure halfway leaves two runs, and needs the next option anyway |
| The root ends the run; each cell does so with its next update | Chosen |

Updates and reports name the series' first run and the number of ended runs. A cell thus tells a later run, which it follows,
from a restored cluster, which it refuses, and may miss any number of runs. Until it reports, the root keeps the IDs of its
unconfirmed batches. Updates also flow while there is no run, so that moves and forwarded bans finish.

I first exempted updates and reports from the rule that a command runs only in its client's run. The ledger's simulator
checks that rule and failed in 2 of 6 seeds. The rule stayed, and the reconciler joins the next run instead.

Adding new runs to the cell simulator, and reading for it, found four faults in code that one cell uses too:

| Fault | Found by | Fix |
|---|---|---|
| A learner that waited for samples was told "unavailable", not "fenced". With cells it waited for ever | 33 of 300 seeds stalled | Ending a run raises the epoch |
| A learner that needed its base weights waited for a run that only it could create | 2 of 700 seeds | It is fenced |
| Between two runs, the long poll for the run returned at once, so roles polled without a pause | Reading | It waits |
| Once a leader had archived a page, its client belonged to that run, so it could archive no page of the next | Reading | An archiver for each run |

## Queries that outlast the run

Commands name their run, but queries do not, and the next run reuses sample IDs and step numbers. The independent check found
one case, a gateway's archive read. Reading every other query found four more, each reproduced by delaying one query until the
next run exists (`test_new_run.py`):

| Reader | Wrong answer | Fix |
|---|---|---|
| `rollex export` | Wrote an incomplete file, and exited with 0 | It checks the run ID after its last read |
| `rollex sample show` | "There is no sample", or the next run's sample with this run's prompt | The same |
| `rollex ban report` | Traced the worker through the next run's samples | The same |
| A learner that replays a step | Got the next run's batches of that step, not "fenced" | `ListBatches` names the epoch |

Fencing every query in the client was not built: the dashboard, `rollex up` and the watchers use one client across runs.
