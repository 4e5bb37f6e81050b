# 4352: with `--condor`, a proxy arrived readable by all

**Found by** an independent model tester of the clients and connectors.

**How it showed.** An input of mode 600 arrived as 644.

**Cause.** Sent files keep only whether they are executable.

**Fix.** The job's script closes each named input that was closed to others. Files within a folder, and those of `--send`, are as before.

**Test.** `TestTheRightProgramGetsTheRightFiles`.

**Cost.** None.
