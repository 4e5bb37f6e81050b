# A sent file that was changed through a memory map is not kept

**Found by** an independent model tester of the clients.

**How it showed.** On a pilot whose `--dir` is on tmpfs, a job with no `--output` committed without the file that it had changed.

**Cause, fix, test and cost.** As in 1929.
