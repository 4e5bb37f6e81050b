# A grid of one matchmaker no longer works on a region's two stores

**Found by** an independent model tester of the stores' fixes. **Open.** This is its report.

Rank 3, HANG, C2 and C15 as 0.7.0 has them. Caused by the fix of 3506 (0662fc28), whose journal entry states it as a cost: a deliberate narrowing of a promise, for the lead to judge.

Trigger: one matchmaker; the three central stores are down, and a region's two are up. submit exits 75 after 30 s; 0.7.0 accepts it in 0.1 s.

Cause: internal/control/logtail/office.go:95, together, counts a zone as one copy.

Runs: 2 of 2; 0.7.0 passed 1 of 1; control passed 1 of 1.
