# A new leader sent away pilots that were within their budget

**Found by** an independent model tester of the fixes to the log and to budgets.

**How it showed.** A site had one pilot at 10 an hour and four at 1, under a budget of 20. After an election, two or three of them were sent away.

**Cause.** The fix of [3526](3526-silent-factory-passes-budget.md). A new leader hears pilots before their factories, and priced all at the site's dearest.

**Fix.** A pilot is sent away only on the sum of the prices that pilots carry. The dearest price only holds back new grants.

**Test.** `TestANewLeaderKeepsPilotsOfTwoPricesThatAreWithinTheBudget`.

**Cost.** None.
