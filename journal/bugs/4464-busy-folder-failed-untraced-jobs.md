# A busy folder failed untraced jobs

**Found by** an independent model tester of the fixes.

**How it showed.** A job's software lay under a scratch disk on which others made files. It ran eight times, and failed.

**Cause.** The fix of 2205 had come to check every attempt.

**Fix.** That is undone for all folders but `/etc`, so [2205](2205-relinked-file-is-missing.md) is open for the rest. It needs a name that is added during a late attempt and that the job looks for, while this failed every such job.

**Test.** `TestALateUntracedAttemptThatMissesWhatTheHostHasAdded`.

**Cost.** None.
