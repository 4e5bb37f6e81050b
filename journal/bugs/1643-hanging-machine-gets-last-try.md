# A machine that hangs gets a job's last try

**Found by** an independent model tester of the fixes.

**How it shows.** Of two machines, one hangs every run. A job whose program has failed once on the sound one uses its other tries on the hanging one. In 0.5.0 that happened by chance.

**Cause.** The fix of 1441 ranks a place where a job ran out of time above one where it failed, however often it has run out (`state/avoid.go`). That fix stays, since without it a sound step is left out.

**Attempts.** None yet. A place where the job has twice run out with no step finished could count as failed.

**Test.** Its script in `known-issues/`.
