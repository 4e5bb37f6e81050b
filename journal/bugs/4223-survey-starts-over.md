# A store that came and went kept repair from the later objects

**Found by** an independent model tester of the core, by reading.

**How it showed.** It was not shown on a real grid, since a survey must take longer than the time between outages.

**Cause.** Each change of the stores began the survey again at the first object.

**Fix.** A survey begins where the last was broken off, and goes round.

**Test.** `TestASurveyBeginsWhereTheLastWasBrokenOffAndMissesNothing`.

**Cost.** None.
