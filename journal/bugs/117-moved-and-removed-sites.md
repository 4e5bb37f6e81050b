# Pilots did not follow their site

**Found by** an independent model tester of the operator's tools.

**How it showed.** A moved site's pilot stayed and ran nothing. A removed site's ran jobs, and `tess grid` did not show it.

**Cause.** A pilot's region is fixed at its start, and the dispatcher looked only at listed sites.

**Fix.** A site that is not listed counts as draining, and is shown while it has pilots. The pilots of a moved site finish their jobs and are dismissed. One that is given a session of another region leaves by itself.

**Test.** `TestThePilotsOfARemovedSiteAreShownAsDraining`, `TestThePilotsOfAMovedSiteFinishAndAreDismissed`, `TestAPilotLeavesWhenItsSiteHasMoved`.

**Cost.** A moved site's pilots must be started again, as a factory does.
