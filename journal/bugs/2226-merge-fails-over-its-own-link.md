# `retry --send .` fails a waiting merge that was sent a link of the task's

**Found by** an independent model tester of the fixes.

**How it showed.** The task has `calib -> v1`, and the merge was given `--send calib`. After the retry it fails by name, and must be submitted again.

**Cause.** The merge has a folder where the task has a link, so it seems to have files of its own there.

**Tried.** Leaving such a folder alone was tried. It cannot be told from the copy that an earlier retry left, and then a merge committed with old files (2151).

**Fix.** A merge that is sent a link of the task's keeps it as a link, and a waiting merge gets a retry's entries as they are, so no copy is left that could pass for its own. See [sending files again](../sending-again.md).

**Test.** `client.TestAWaitingMergeTakesWhatItHasNoVersionOf`.
