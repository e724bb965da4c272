# The documents contradicted each other

**Found by** model readers who listed every promise of the manual.

**How it showed.** In 48 places one page stated without a condition what another limited, or what the brief seems to forbid.

**Cause.** A summary was not revised when its reference page gained an exception. Some exceptions were bugs.

**Fix.** Each entry was compared with the code. *Code* means that a fix made the stronger sentence true, and *text* that a false or incomplete sentence was corrected. *Open* names a bug in the README's known issues.
*Both hold* means that the brief, as docs/reference/guarantees.md defines its terms, and the page agree.

| Entry | Subject | Outcome |
|---|---|---|
| Y1 | Two old or empty disks went unnoticed | Code: 205, 206. Open: a rollback that no witness remembers (206) |
| Y2, Y3 | A faulty host's first vote | Code: passes are repeated (232, 485). Text: each summary names the exception. Open in a busy cell (232) |
| Y4, Y51 | Forgeries that no audit draws | Both hold: the brief prescribes spot checks. The README defines "verified", and gives the bound |
| Y5, Y53 | Replay after a restart | Text: batches are handed over again, and each gradient reaches the weights once. Code: an inexact replay allows only noise (218) |
| Y6, Y54 | Honest bans | Code: 231, 243, 318. Text: P4d and the worker's page name hardware faults. Open: 231, 323 |
| Y7 | Where a checkpoint is | Text: the ledger has its bytes, or the URI of the trainer's file |
| Y8, Y9 | What a restore or a survivor loses | Text: samples in flight, and the steps since an earlier checkpoint |
| Y10 | A lost cell's bans | Code: 211 |
| Y11 | `--drop-samples` and P3d | Text: the guarantees name it |
| Y12 | "Permanent" evidence | Text: `disk_limit_mb` can evict its payload and weights, never its record |
| Y13 | A blob that no store has | Code: 208 |
| Y14 | Which false scores ban | Text: an overclaim of a reproducible score. Open: others cost nothing (291) |
| Y15 | Commands that need only cell 0 | Text: for a silent cell they warn, and go on |
| Y16 | What a standby takes | Text: one description, in the architecture |
| Y17 | `duplicate` | Text: the state is a volunteer's check, and the refusal a lost race |
| Y18 | 56 or 167 bytes a sample | Text: the record has 56 bytes with synthetic values, and had 59 over 20,000 samples of a real cluster. 167 is the growth of a whole directory in a short run, which includes the garbage in its packs |
| Y19 | A cell's load | Text: 3,000 a second is the plan with slack, and not the limit |
| Y20 | 10 or 19 forgeries; 0.091 or 0.095 | Text: the first are for audits of 8% and 5%, and the second differ by sampling error |
| Y21 | What ends the wait after two lost disks | Text: putting one back does too. Code: 204 |
| Y22 | Generated code on ledger hosts | Text: the guide says so, and advises a machine of its own for such a standby |
| Y52 | Context older than K | Both hold: it is off by default, and such tokens are never targets |
| Y55 | "The same bits on every device" | Text: on every one that passes its startup tests |
| Y56 | An altered tool output | Code: two other hosts reject it (485). Open if they are later than the seal (232) |
| Y57 | Joins always finish | Text: the sentences have their conditions on the link, the egress and the disk limit |
| Y58 | An edited problem file | Code: 241. Text: with large references the file is not read again, and the run keeps its problems |
| Y59 to Y62 | Private references, truncation, the reference's score, timeouts | Text |
| Y63 | What an export has | Text: a row for every sample, whose tokens are subject to retention |
| Y64 to Y67 | Proxies and the Hub, immediate flags, the UDP port, deleted files | Text |
| Y68 | Uncommitted checkpoints | Code: 306 |
| Y69, Y70 | Split groups; recovery code | Text |
| Y71 | TRL's temperature | Code: 320 |
| Y72 | A set's share without tools | Text |
| Y73, Y74 | The guide's loop had no screen and no loss mask | Text: it is now a complete program with both, and the other snippets pass `applies_loss_mask` |
| Y75 | No stampede by default | Both hold: workers take granted turns whether or not a rate is set. The page now says so |
| Y76 | A workload's fault that changes nothing | Code: a disk fault on another target than a ledger node, and a partition without one, are refused |

Checking Y2 and Y56 found bug 485: a repeat that contradicted the first vote changed the sample only if it could ban.

**Tests.** tests/integration/learner/test_guide_loop.py runs the guide's loop as printed, apart from its last step, on a cluster with a tool. tests/unit/workload/test_loading.py has the faults of Y76.
No test compares the pages' other claims.
