# A silent factory could pass a shared budget

**Found by** an independent model reviewer of the stated limits.

**How it showed.** A factory asked for pilots and stopped. Ten leases later the others were granted its part, and then its pilots came out of the queue, so the budget was spent twice.

**Cause.** A stake must lapse, or a factory that has gone for good would hold its part for ever. Nothing judged the pilots that came after that.

**Fix.** The leader sends away a factory's pilot that no stake covers, if it has no work and the budget has no room for it. Its machine is paid for only while it starts.

**What stays open.** The factory alone charges traffic to its own `budget.limit`. While it is down, its pilots can send without limit until their `pilot.time` ends.

**Test.** `TestAPilotThatOutlivesItsFactorysStakeJoinsOnlyWithinTheBudget` and `TestThePilotsOfAStoppedFactoryStayWithinASharedBudget`. `TestTrafficWhileAFactoryIsDownStaysWithinItsBudget` is expected to fail.

**Cost.** As for [4049](4049-budget-misprices-silent-factory.md).
