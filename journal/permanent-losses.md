# A machine with a new name, and a cell that never returns

## Problem

Replacing a ledger machine under a new name needed a restart of every process, the learner included: 35 s when scripted, with three pauses of up to 8 s.
When a cell other than 0 was lost, `backup create`, `ban list` and `account list` failed, and a restarted learner waited for ever. The only way on was to restore every cell,
which erased the healthy ones before they could be backed up.

## Addresses

| Option | Verdict |
|---|---|
| Addresses in the log, as in etcd | A client that has lost the address it needs cannot read the log, and a restore would bring back old addresses. Not built |
| A file beside the credentials | A second copy of what `rollex.toml` says. Not built |
| **Reread `rollex.toml`** | Every internal connection is made by `RpcClient`, which now asks for the current address of its node. The operator already copies that file |

On two cells with TLS and about 3,000 acknowledgements a second, five of the six nodes were killed or paused and replaced in turn, three of them leaders. No other process restarted.
Each new node was healthy after 9 to 15 s, and the longest gap in a gateway's acknowledgements was 1.5 s, read every 0.1 s.

Only ledger addresses are reread. A process without TLS ignores a file that leaves loopback.

## Abandoning a cell

The root deletes its record of the cell and refuses its updates, reports and commits. A cell acknowledges only after a read of the root, which is refused too, so it can never acknowledge again.

The first design raised the epoch for that, which fences the learner. But a running learner is then the only holder of the lost cell's gradients since the checkpoint, and its restart
would lose them. So the command leaves the learner alone, and is refused until a checkpoint covers the cell's batches.

If the learner has restarted, those samples are gone:

| Option | Verdict |
|---|---|
| `run new --from-version` | Deletes the healthy cells' records and evidence |
| Resume the checkpoint at the latest version | No empty steps, but it also drops the healthy cells' sealed samples |
| **Replay the remaining parts** | Loses only what is lost. A step can be empty, and its hash is not compared |

A lost cell took its bans with it, and its machines enroll again even if their invite is used up, which would readmit a forger. Reading the bans from the last backup would miss up to an hour.
So a cell reports the key of each ban, at 32 bytes each in the root. It does not report later lifts, so the error is on the safe side.

`backup create --skip-cell` applies the same removal to its copy of the state. It is not automatic: each short outage would leave another preserved backup, and the timer would report success.

Two things that the design missed at first: a worker ignores leases whose IDs do not rise, and a lower cell's are lower; and it asked cell 0 for its cell only once per start.
