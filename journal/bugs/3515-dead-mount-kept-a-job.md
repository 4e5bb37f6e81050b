# A job on a dead mount outlasted `max_wait`

**Found by** an independent model tester of the caches.

**How it showed.** A site's file server stopped under a running job, and there was no other machine. The job ran on for ever.

**Cause.** Only `--time` bounded a running program.

**Fix.** During a run the pilot asks each of the site's folders for its free space, once in a lease. If they give no answer for `max_wait`, and the program has used under 5% of a core meanwhile, the attempt ends as the machine's fault.

A shorter limit would throw away a long job's work for a server that soon returns.

**Test.** `TestOnlyAnIdleProgramBesideASilentMountIsEndedAfterMaxWait`.

**Cost.** One call for each mount, job and lease. `grid --check` still does not name the mount while the job waits.
