# A tape API that took over 5 s to locate files never recalled any

**Found by** an independent model tester of outside services' specifications.

**How it showed.** A mock that answered in 6 s got no recall in 150 s.

**Cause.** The question was given up when its readers stopped waiting.

**Fix.** Readers go on after 5 s, or at once while the API is known to be slow. The question has two minutes, and its answer serves the next read.

**Test.** `TestASlowAnswerOfWhereAFileIsStillLeadsToItsRecall`.

**Cost.** None.
