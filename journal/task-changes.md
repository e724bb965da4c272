# Changing the task during a run

Changing even the temperature needed a new run. The risk in allowing it is a wrong ban: a verifier
that re-executes a sample under other settings than its worker used sees a forgery. The options
below were compared by reasoning; none was timed.

## Where a sample's settings live

| Option | Outcome |
|---|---|
| Derive them from the sample's version | Wrong. A sample may start on a newer version than its lease's, and the members of a group are leased on different versions |
| An index into a table in the run's view | Smallest records, but workers, verifiers and the learner must each wait for a view that has the entry, and the table must be kept as long as any ban or archive page |
| Copy the values from the group to its samples and leases | Chosen. Evidence is complete by itself, and no role can be behind. Unchanged settings are stored as nil |

The gateway used to be the only check of `max_tokens`. It does not know leases, so it now checks the
largest limit that the run has had, and the ledger checks the lease's.

## Rewards

Sending new environment options in a lease would let a gateway, which has no signing key, choose a
volunteer's sandbox limits. Signing them needs a second document and a wait for it. A claimed score
is never trained on, so workers claim none under changed options, as with private references. The
cost: a false claim is then ignored instead of banned.

## Problem weights

Rejection sampling fails when most weights are 0, which is how a curriculum ends. A table of prefix
sums costs a pass over all problems for each change. A sparse Fenwick tree of integer differences
from 1 is empty for a run that sets no weight, logarithmic otherwise, and exact, so that 0 means
never. Cells get weights by sequence number: the root's view enters each cell's log every second,
and cannot hold a million of them.

## Group size

A group's ID is its task IDs divided by `run.group_size`, in the ledger, the learner and every
archive page. A smaller group leaves IDs unused, which needed no other change. A larger one would
need a stored group ID in every record, or a stride of 1,024 that lengthens every task ID. Either costs
each sample something, and the learner also sizes its claims and its ranks' shares by `run.group_size`. It
was left out: a run can be created with a larger size and lowered at once.

## Tables

At first a changed table replaced the earlier one. On a running cluster, `set_weights.hashes=0` followed
by `set_weights.train=2` silently turned `hashes` back on. Tables now merge by key at every depth. A mix
also accepted `is_held_out = true` in `environment_options`, showed it in status, and kept training on the
set. That key now refuses a mix, and `set_options` reaches only a set's environment.

## Adding problems

| Option | Outcome |
|---|---|
| Replace the problem file and the description | Every worker downloads all problems again, and a description that changes needs its own ordering |
| Send the prompt in the lease | The ledger or the gateway must hold all prompts, and they would be unsigned |
| Append a file, which the signed manifest lists | Chosen. Indexes never change, so old records and evidence stay valid |

An added set is scored as changed rewards are: its groups carry its environment, and workers claim no
score. So they need neither its references nor its plug-in, and a sample has no new field. A verifier or
learner that meets an unknown index fetches the set. A worker returns that lease, and stops asking until it
has the set; otherwise it would get the same task back at once. The Fenwick tree used to stop at the last
problem, which would have left the new nodes without the earlier weights, so it now has a fixed capacity.

The first trial added 20 prompts outside the built-in model's vocabulary, at weight 0.1. Failed tasks are
offered first and a failing worker backs off, so the one worker delivered 88 of a step's 256 samples in 39 s,
with 56 failed leases. The call now has the policy check every prompt.

## `top_p` with inexact logits

Without truncation, a rounding error changes a step's result only in a near tie, so the measured
margin is as small as the error. With it, an arbitrarily small error can admit a token that then
wins by any margin. Masking the verifier's logits would therefore ban honest workers. The verifier
instead bounds the nucleus from both sides, for log-probabilities that are each off by a margin:
the claimed token must be possibly inside, and must beat only those that are certainly inside. Tests
put the edge exactly on a token and on ties, at three temperatures: logit errors of 0.0004 change
tokens and still match, and errors of 0.045 are doubtful.

## Evaluation

A held-out set is a set of the mix whose samples end when they are verified. Filtering in the
learner's client was rejected: such samples would count as consumed, and a custom loop could train
on them. A pass over the whole set on one pinned version would give a paired comparison, but workers
update their weights in place, so it needs a second kind of lease. It was left out.

Ending a sample inside verification has one trap. A ban cancels a volunteer's check, which unblocks
the banned worker's next sample; that sample must stay live until the ban has excluded it.
