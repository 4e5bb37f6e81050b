# One store that was cut off from the matchmakers stopped most commits

**Found by** an independent model tester of the core.

**How it showed.** Pilots and the other two stores still reached it. 8 of 12 instant jobs stayed running for as long as the cut lasted, and `submit --send` exited 75.

**Cause.** The fix of 108 counted only copies on stores that the leader could hear, and waited for repair. The stores saw two copies, so none repaired.

**Fix.** When an object lacks a copy and some store is unheard, the leader has the stores that answer ask it. The same question puts the object in its holder's backlog, so a holder that cannot reach that store either makes another copy.

**Test.** `TestAStoreThatIsCutOffFromTheLeaderIsAskedThroughTheOthers`, `TestAStoreThatIsHeardOnlyThroughOthersIsWaitedForOnce`, `TestAStoreAsksAnotherForACallerThatCannotReachIt`.

**Cost.** A parameter and a field between the leader and the stores, which stores of 0.5.0 ignore. During such a cut each batch of commits waits three round trips. Not measured.
