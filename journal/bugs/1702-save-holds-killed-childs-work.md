# A save was kept though a signal to every process had cut its work short

**Found by** an independent model tester of the core. The report was lost, so the bug was reconstructed from an unfinished fix and shown again on the real programs. It may have had the number 1701.

**How it showed.** A program ran a child for each event. `SIGTERM` to all of the pilot's processes, as Slurm sends it, killed the child; the program counted the event, saved and exited 85. The job committed without it.
So did a single process that swallowed the exception which `SIGINT` raised.

**Cause.** The fix of [201](201-signalled-runs-commit.md) spared every save, as if the signal had been the pilot's own. That goes to the first process alone, and is always `SIGTERM`.

**Fix.** A save after a signal from outside stands only if the signal was `SIGTERM`, came with notice, and met no second process. Only a parent learns how its child ended, so the supervisor shows that there was none:
it reaps orphans itself, and the kernel adds the page faults of a reaped child to its parent's. Saves that programs make now have the 250 ms of probation that steps have.

Since [2204](2204-two-sigterms-count-as-one.md), no such save stands.

**Test.** `TestWhenEveryProcessIsSignalledNoSaveStands`, `TestALiveSaveThatFollowsASignalIsNotKept`.

**Cost.** When every process is signalled, a program with children or in an image loses the work since its last save, up to an interval. A notice to the pilot alone costs nothing. Each save leaves 250 ms later.
