# A shared budget mispriced a silent factory's pilots

**Found by** an independent model tester of the operators' tools.

**How it showed.** While the dearest site's factory was stopped, the others spent 24 an hour of a budget of 20.

**Cause.** Pilots that no factory spoke for were priced by the factories that were still heard.

**Fix.** The leader keeps the price of each site's silent factories.

Prices are not logged, so a leader that was elected while that factory was stopped did not know its price. Each pilot now carries the price that its factory gave it. Pilots of 0.7.0 carry none, and count at the highest price on offer.

**Test.** `TestPilotsKeepTheirPriceAfterTheirFactoryIsForgotten` and `TestANewLeaderPricesThePilotsOfAStoppedFactory`.

**Cost.** One optional field in a pilot's request.
