# With `--entries`, a sound job fails if an early bin of a histogram happens to equal a number in `Runs` in two ranges.

**Found by** an independent model tester of the last mends. **Open.** This is its report.

- Rank 3, sound work fails. Caused by 25131217 (4128), by reading. 0.7.0 commits.
- Trigger: `Runs` is an RNTuple with a plain field `nLHEScaleSumw` = 9, and two ranges have 9 events in one of a histogram's first bins. The program never reads `Runs`. A TTree's counter branch is passed over rightly. Seen once with a TTree too: unit weights, four ranges, and a bin of four objects for each event. ROOT's projected counters were not tried.
- Cause: internal/data/rootfile/copies.go:32 `namesSum` matches the counters, and :87 takes one equal small integer for proof. Try: pass over `^n[A-Z]`, and whole totals under about 1,000.
- Runs: 3 of 3, on 0e2af04b. The control passes.
- Script: `4185-bin-taken-for-sum-of-weights.py`.
