# 8720 and 8724: a crowd's handshakes took a store's time

**Found by** a model that raised the load on the stores until they broke.

**How it showed.** 20,000 pilots each uploaded a small output at the same moment. Two minutes later 37% were not stored in one run, and another had only just ended. Each had cost 10 to 14 ms of the stores' CPU, against 2.5 ms in steady use (8720).
500 pilots with outputs of 3 MB made each store hold about 1,800 descriptors, and cost twice the CPU that they needed (8724).

**Cause.** A store shook hands with all callers at once, so each waited for all the others. Pilots gave up after 3 s of silence and called the next store, while the first finished a handshake for nobody. Each upload then opened new connections to the other stores, which waited in the same crowd.
A large upload opened up to 24 lanes before the store had said a word.

**Fix.** What a store has begun goes before each new caller. While a crowd waits, a caller who has already waited for half a patience is turned away before its handshake. Small copies share 256 connections to each other store.
A store with 128 striped transfers offers no more lanes, and a sender opens all but its first only on an offer. [The store's limits](../limits-store.md) has what each part gains.

**Tests.** `store.TestOnlyInACrowdAreCallersTurnedAwayWhoWouldNotWait`, `TestACrowdsSmallOutputsShareTheConnectionsBetweenStores` and `stripe.TestAnUploadToACrowdedServerOpensOneLaneAndArrivesWhole`. `store.BenchmarkCrowd` shows the whole.

**Cost.** On new connections, an upload's further lanes join about three round trips later. An upload to a crowded store waits half a second for an offer, and then has one connection, which carries 13 MB/s across an ocean.
One store sends another at most 256 small copies in a round trip. In a crowd, other callers are turned away too, such as readers and matchmakers that have no connection yet, and must try again.
