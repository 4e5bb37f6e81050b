# `retry --send .` fails a waiting merge that was sent a link of the task's

**Found by** an independent model tester of the fixes.

**How it showed.** The task has `calib -> v1`, and the merge was given `--send calib`. After the retry it fails by name, and must be submitted again.

**Cause.** The merge has a folder where the task has a link, so it seems to have files of its own there.

**Open.** Leaving such a folder alone was tried. It cannot be told from the copy that an earlier retry left, and then a merge committed with old files (2151).

**Test.** `known-issues/2226-merge-fails-over-its-own-link.py`.
