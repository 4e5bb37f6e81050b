# Another pilot's hung disk hangs this pilot's jobs

**Found by** an independent model tester of the fixes; the fix of 612 caused it.

**How it showed.** A killed pilot's folder lay on a hung disk inside this pilot's `--mount`. A job that never touched it stayed running. 0.5.0 runs it.

**Cause.** `dead` in `sandbox/secrets.go` stats each listed folder with no time limit.

**Why it is open.** It was found in the round's last hour, and no fix was tried. A limit alone is not enough, since a folder that does not answer must still be hidden. Undoing 612 would let jobs read other users' jobs, which is worse.

**Test.** `known-issues/1623-hung-disk-of-other-pilot.py`, which is expected to fail.
