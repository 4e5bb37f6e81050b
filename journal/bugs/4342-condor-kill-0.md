# 4342: with `--condor`, `kill 0` failed the job

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A script that ended its helpers with `kill 0` and exited 0 failed three times.

**Cause.** The runner is in the program's process group.

**Fix.** The runner catches the usual signals while the program runs. The program does not inherit that, and the pilot judges signals from outside as before.

**Test.** `TestTheRightProgramGetsTheRightFiles`.

**Cost.** None.
