# Supervising local processes without orphans

## Problem

`rollex up` runs about fifteen processes, several with children of their own (runner pools, the
replica's snapshot fork). Tests and the workload driver kill and pause them on purpose. If the
supervisor is killed with SIGKILL, nothing may stay behind: an orphaned replica keeps its port and
its data directory, so the next `rollex up` on that directory cannot start.

## Options

Only the last was built. The others were rejected from their documented behaviour, not measured.

| Option | Why not |
|---|---|
| `atexit` and signal handlers | do not run after SIGKILL |
| `PR_SET_PDEATHSIG` in each child | Linux only; reaches no grandchild; needs code between fork and exec |
| each child exits when its standard input closes | a paused child cannot react, and a substituted command would have to cooperate |
| **a reaper process** | chosen |

Each child leads its own process group. The reaper is a 25-line script, started with `-I -S` in its
own session, that reads the current list of groups from a pipe and kills them all when the pipe
closes. `test_no_process_outlives_a_signal` pauses the gateway first and then sends SIGINT, SIGTERM
or SIGKILL. A gap remains: a SIGKILL between a child's start and the next line on the pipe.

## Ports

Binding port 0 and closing the socket leaves a race, and a long one: while a fault test keeps a node
down, any outgoing connection on the machine can take its port. `PortReservations` instead keeps each
port bound but not listening, with `SO_REUSEADDR`; on Linux the server can still listen on it. A
resumed directory asks for its previous ports, so that invites and dashboard links stay valid.

## What went wrong

- The first stop sequence signalled workers and gateways together. After a resume, `rollex status`
  showed two sessions still on version 20 when the run was at 32: their goodbyes had no gateway to
  go through, so their leases were held until the 30 s session timeout. Stopping now goes workers,
  then gateways, then the ledger.
- `learner.steps` means "N more", so a restarted learner would have run N more again. `rollex up`
  converts it to an absolute `until_version`. The test kills the learner and expects the exact version.

## Cost

The demo's 100 steps, each run on its own two-core virtual machine (AMD EPYC):

| Environment | Wall time | CPU time | Held-out accuracy |
|---|---|---|---|
| `arithmetic` | 103, 106 and 112 s | 121, 146 and 168 s | 20.5% to 71.1, 69.5 and 73.8% |
| `stack` | 117 and 146 s | 120 and 198 s | 41.3% to 60.9 and 62.3% |

Every run banned both cheats before any of their samples was trained on. From a fresh copy, pinned to
two cores of a busy machine, `make demo` took 155 s, including the creation of `.venv`.
