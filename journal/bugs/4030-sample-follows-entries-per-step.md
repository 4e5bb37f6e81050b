# With `--entries-per-step`, `--sample` takes other entries, which may all lie at the start of each file.

**Found by** an independent model tester of the clients. **Open.** This is its report.

- Rank 2, WRONG. On 5851f63e.
- Trigger: Two options: `--sample 1%` with `--entries-per-step`, which python.md advises for repeatable seeds.
- Seen: Of 100,000 entries the plain sample lies from 1458 to 91557. With entries_per_step=1000 it is one block, 1458 to 2457, so it always lies in the file's first tenth. Also seen in many random tasks.
- Cause: internal/site/entries/ranges.go `First` rounds to whole units of PerRun over the whole sample, while sample.go `Range` picks the stretch by step. Fix: divide the sample into stretches first, and cut each by PerRun. Another cause than 4022.
- Runs: 2 of 2. The control passes.
- Script: `4030-sample-follows-entries-per-step.py`
