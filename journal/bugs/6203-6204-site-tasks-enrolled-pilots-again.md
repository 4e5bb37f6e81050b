# 6203 and 6204: a task with `--site` had all that site's pilots enrolled again

**Found by** an independent model tester, in a review of the design. **Fixed.**

**How it showed.** With 40,000 pilots at a site, a task of one job with `--site` took over 2 s of the leader's loop (6203). It also ended every pool's holds there (6204).

**Cause.** A list of sites was a tag, which the leader gave to those sites' pilots by removing each from the scheduler and adding it again. Removing a pilot drops its holds and its reservation.

**Fix.** Every pilot has the tag of its own site from the start, and that meets any list which names the site (`api.HasTag`). No task changes what the scheduler knows of a pilot.

**What is left.** Draining a site, or changing its downtimes, still enrols its pilots again. Those are an operator's acts.

**Tests.** `TestATaskThatNamesSitesEnrolsNoPilotAgain` and `TestASitesOwnTagMeetsEveryListThatNamesIt`.

**Cost.** Steady machines of two sites in one region are now two shapes, as reclaimable ones already were. A list of several sites has no bit in the boards' filter, so a search passes over its lanes one by one. Neither was measured.
