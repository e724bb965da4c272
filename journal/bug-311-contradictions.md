# The documents contradicted each other

**Partly fixed.** Found by model readers who listed every promise of the manual.

**How it showed.** In 48 places one page stated without a condition what another limited, such as "a restart never replays a sample" beside the replay of batches.

**Cause.** A summary was not revised when its reference page gained an exception.

**Fix.** About 30 sentences now name or link their exception. Fixes of the code ended others, such as those on old disks, a lost cell's bans and TRL's temperature.

**Still open.** The guide's printed loop uses neither the screen nor a tool's loss mask, and two pages give different sizes of a sample's record. No test compares the pages' claims.
