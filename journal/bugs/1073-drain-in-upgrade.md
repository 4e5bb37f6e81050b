# A site drain lapsed in an upgrade

**Found by** an independent model tester of the operator's tools.

**How it showed.** A matchmaker of 0.4 took the lead, and gave the site jobs.

**Cause.** The drain had no gate.

**Fix.** It is refused until no matchmaker is of 0.4.

**Test.** `TestASiteIsNotDrainedWhileAnOldMatchmakerMayLead`.

**Cost.** No drain during that upgrade.
