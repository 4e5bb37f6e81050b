# With `--stream`, each cold step of `... | sort | head` runs twice if the script has a loop in the background.

**Found by** an independent model tester of the last mends. **Open.** This is its report.

- Rank 3, wasted work. The rest of 4080, which 6233f93c misses; the fix of 3209 caused it. 0.7.0 takes one attempt.
- Trigger: 4080's case with `(while sleep 0.5; do :; done) &` before it: 12 attempts are thrown away in 12 steps. The result is right.
- Cause: internal/site/stream/impatience.go:35 takes the exit of any process during the wait, here `sleep`, for the reader's.
- Runs: 2 of 2. The control passes.
- Script: `4184-head-beside-a-monitor-spoils-cold-steps.py`. Tested on 0e2af04b.
