# An origin that was not drained could not be removed if the search was long

**Found by** an independent model tester of the operator's tools.

**How it showed.** With two origins that had the same 1,500 files, `tess admin node remove` kept saying that the leader was still looking.

**Cause.** The leader keeps one search. Only the removal sees an undrained origin as leaving, so each look at the grid ended its search, and the matchmakers look regularly for their charts.

**Fix.** Partial. A look that sees no origin leaving spares the search for 10 s after a removal that got no verdict. A look still ends it while another origin is down or draining, or once the removal has stopped asking. Mending that needs several searches at once, which was not built. Draining first avoids both.

**Test.** `TestALookAtTheGridSparesTheSearchThatARemovalWaitsFor`, whose last check is expected to fail.

**Cost.** A search may run for 10 s after its removal was given up.
