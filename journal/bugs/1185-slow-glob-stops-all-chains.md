# A `--glob` within the bound on braces stopped every user's chains

**Found by** an independent model tester of the fixes.

**How it showed.** Eight tasks with a pattern of 157 bytes, over 2,000 long names, kept all other chained tasks from starting, even once they were cancelled.

**Cause.** The bound was on the expansion and not on the matching, which nothing interrupted. One user could hold all eight places for starting tasks.

**Fix.** Users take turns at those places, and one holds at most four. A request matches outputs, or the archive's names in `dataset add`, on one core, stops when its context ends, and is refused past 10 s plus 5 ms a name.

**Test.** `TestAPatternThatIsSlowToMatchIsRefused`, `TestAPatternThatIsSlowToMatchInTheArchiveIsRefused`, `TestOnlyMatchingThatStaysSlowIsRefused`, `TestMatchingStopsWhenItsCallerHasGone`, `TestOneUsersStartsLeaveOthersAPlaceAndATurn`.

**Cost.** One user's tasks start four at a time, and a request's matching is no longer parallel. Neither is measured.

**Second fix.** `cancel` did not interrupt a start, which ended only by its budget. A start now ends with its task. `TestACancelInterruptsAStart` tests that context, and so could not be run on the old code.
