# A saving program found the temporary files of a run that had been dropped

**Found by** an independent model tester of the core. The report was lost, so the bug was reconstructed from its fix and shown again on the real programs. It may have had the number 1702.

**How it showed.** A program gathered events in `TMPDIR` and moved them to its state at each save. After a run that ended without saving, the committed list had 0 to 7 twice and lacked 9 to 16.

**Cause.** Between two starts on one machine only the working directory was emptied. `HOME`, `TMPDIR`, `/tmp`, `/var/tmp` and `/dev/shm` kept what later work had written. POSIX message queues outlived their program too.

**Fix.** Every start empties them all, and queues are removed when a program ends.

**Test.** `TestEveryStartOfASavingProgramFindsAllItsFoldersEmpty`, `TestMessageQueuesEndWithTheirProgram`.

**Cost.** A program that keeps a cache in one of those folders builds it again after each exit 85. Not measured.
