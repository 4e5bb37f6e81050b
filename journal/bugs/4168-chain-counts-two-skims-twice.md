# A task with two `--input-task`s that have read the same file counts its events twice, with no warning.

**Found by** an independent model tester of the fixes to access and deliveries. **Open.** This is its report.

- Rank 2, WRONG. On 59d4450a. 0.7.0 has it too: a route around the fix of 3301.
- Trigger: Two skims both read file b, through datasets `early` and `late`. `submit --input-task A --input-task B` takes both with no word, `dataset add --from-task` of that passes, and the merge has b twice with complete: true.
- Cause: internal/control/userapi/production.go:148 checks only with several sources, overlap.go `comparesWith` passes over readers below one source, and a chain (chain.go `readSources`) has no check. To try: at least a warning.
- Runs: 2 of 2, and 1 of 1 on 0.7.0. The control passes.
- Script: `4168-chain-counts-two-skims-twice.sh`
