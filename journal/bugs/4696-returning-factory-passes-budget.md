# A factory that returned brought in pilots past a shared budget

**Found by** an independent model tester of the fixes to the log and to budgets.

**How it showed.** A factory stopped with pilots in its queue, and another was granted its part. It returned before they started, and 8 cores ran under a limit of 4.

**Cause.** The fix of [3526](3526-silent-factory-passes-budget.md) judged only pilots that no factory spoke for.

**Fix.** Every factory's pilot is sent away if it joins with no work while the budget is overdrawn.

**Test.** `TestAPilotThatOutlivesItsFactorysStakeJoinsOnlyWithinTheBudget`.

**Cost.** Pilots that were waiting when a budget was lowered are sent away too.
