# A leader that alone could not reach an origin kept office

**Found by** an independent model tester of the core; it is 124 with origins for stores.

**How it showed.** No folder could be added for as long as that member led, and `tess grid --check` said ok.

**Cause.** Only the leader lists, and it handed over only for stores.

**Fix.** A leader that has missed an origin for a lease asks the members how many they reach, and hands over to one that reaches more. Stores and room on disk come first, so that the lead does not go back and forth.
Since no member may reach it, the check also calls each origin that reports, and fails if one does not answer.

**Test.** `TestALeaderYieldsToOneThatReachesMoreOriginsAndCouldKeepTheLead`, `TestAnOriginThatReportsAndDoesNotAnswerIsAProblem`.

**Cost.** Three calls to each origin in a lease, and one in each check. Optional fields; an older member is never chosen.
