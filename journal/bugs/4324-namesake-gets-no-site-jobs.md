# A pilot that shared its name never got a job with `--site`

**Found by** an independent model tester of the core.

**How it showed.** A pilot was restarted under its name, and the leader then changed. It ran ordinary jobs, but a task for its own site waited, and `tess why` said that no pilot fitted.

**Cause.** A site kept one pilot for each name, and the new leader had given that to the dead one. Only those pilots were given a site's new tags.

**Fix.** A site keeps the others too. They get its tags, and one that lives takes the name of one that has gone, so factories hear of it.

**Test.** `TestEachOfTwoPilotsOfOneNameGetsItsSitesJobs`.

**Cost.** None.
