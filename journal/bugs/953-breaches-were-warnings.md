# A replay passed though a reclaim cost more than a save

**Found by** an independent model tester, reading the journal.

**How it showed.** Overruns of a save, and tries that sound jobs used, were warnings, and the replay exited 0.

**Cause.** `violations` is defined as P1 to P5.

**Fix.** Both are listed in `p6_violations`, and fail the replay. Ten small nights on a busy machine had none.

**Test.** `check.TestEachBreachOfP6FailsTheCheck`. The two replays in the tests now fail on either.

**Cost.** One more field in `report.json`.

**Later.** The check of P6 excused all work that was lost across a cut. It now adds that work up, and fails if a job is over a save behind one of its own attempts five leases after the cut (`TestAfterACutAJobMustGoOnFromTheFurthestSave`).
Release 0.7.0 fails it on `long-cuts 1 --scale 0.12 --data 0.3 --regions 6 --divisible 0.7`, with [ten such jobs](3610-lead-lost-after-a-cut.md).
A job without steps is only counted, as `unclear_after_cut`, if a machine [four times as fast](4430-slow-side-wins-after-a-cut.md) could have made up its lag. Before that allowance, 0.7.0 also failed on seed 6001.

**Still open.** The check of P4 allows 2% of refetches, and 30% in a full region: see 807. In six small replays on a busy machine, one region of 21 had an unexplained refetch, of 64 KiB. P4 allows one for a broken transfer, which the origins' logs do not show, so with no allowance the check could fail a sound run. The replay's job answers a signal at once.
Of the four failures of the users' check that were excused, the half-empty mount has its own tests under 301, and the full disk under 206. The checks themselves do not make those faults.
