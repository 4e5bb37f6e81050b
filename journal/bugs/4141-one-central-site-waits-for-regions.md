# 4062 remains where the central stores share one --site

**Found by** an independent model tester of the stores' fixes. **Open.** This is its report.

Rank 3, HANG.

Trigger: one matchmaker, three central stores with `--site lab`, and one store in each of two regions. Those two are down, and the matchmaker restarts. `submit` exits 75. The message names the stores, and `node remove` of one is accepted.

Cause: internal/control/logtail/office.go:84 joins the regions into one zone only if centralSites, though central stores of one site are each a zone too (the default case). To try: join them whenever there are two central zones.

Runs: 2 of 2; 0.7.0 has it too (1 of 1); control passes.
