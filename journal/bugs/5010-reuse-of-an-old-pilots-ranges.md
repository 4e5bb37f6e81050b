# 5010: what a pilot of 0.8 had counted twice was reused after the upgrade

**Found by** an independent model tester, before the release.

**How it showed.** With the servers upgraded and a pilot still of 0.8, a task with `--reuse` printed its files' sum of weights in each of four ranges. Once the pilot was upgraded too, the same task succeeded with the same fourfold sum, where a fresh run fails.

**Cause.** The recipe kept out the tasks that a leader of 0.8 had accepted, but not the work of its pilots, which are upgraded last and may live for days. Friends that such a pilot had mispaired would have stayed in the same way.

**Fix.** Every task with `--reuse` waits for a pilot of 0.9, as those with `--no-job-number` did.

Other tasks with `--entries` or `--friend` still run on pilots of 0.8, by that release's rules. To hold them all would stop most analyses until the last step of an upgrade, and their results do not pass to later tasks unasked.

**Test.** `e2e.TestRelease08IsGivenNoWorkThatItWouldMisread`.
