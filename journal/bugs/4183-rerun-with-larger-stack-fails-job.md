# A job fails if one of its programs overflows the usual stack of 8 MiB, even if its script then runs it again with a larger one and succeeds.

**Found by** an independent model tester of the last mends. **Open.** This is its report.

- Rank 3, sound work fails. Caused by 48cb6305 (4083). 0.7.0 commits the right result.
- Trigger: `./fit || (ulimit -s 100000; ./fit)`: eight attempts, then failed. By reading, so does any script that handles a child's runaway recursion.
- Cause: internal/site/trace/limits.go:118 `mayLackStack` counts the default soft limit as the site's. Try: count it only below 8 MiB, or list it as the price of 4083.
- Runs: 4 of 4. The control passes.
- Script: `4183-rerun-with-larger-stack-fails-job.py`. Tested on 0e2af04b.
