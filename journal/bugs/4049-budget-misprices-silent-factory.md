# A shared budget mispriced a silent factory's pilots

**Found by** an independent model tester of the operators' tools.

**How it showed.** While the dearest site's factory was stopped, the others spent 24 an hour of a budget of 20.

**Cause.** Pilots that no factory spoke for were priced by the factories that were still heard.

**Fix.** The leader keeps the price of each site's silent factories.

**What stays open.** Prices are not logged, so a leader that is elected while that factory is stopped does not know its price. Pilots would have to carry it.

**Test.** `TestPilotsKeepTheirPriceAfterTheirFactoryIsForgotten`. `TestANewLeaderPricesThePilotsOfAStoppedFactory` is expected to fail.

**Cost.** None in speed or format.
