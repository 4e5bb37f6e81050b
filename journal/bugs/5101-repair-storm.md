# 5101 to 5103: outputs were copied many times over

**Found by** the stores' counters in the real night on [106 machines](../where-the-time-goes.md). By 69,000 commits the three central stores had taken 226,000 copies, and dropped 112,000.
The one store of a small region had made 22,000 repairs for its 4,600 outputs. It sent up to 20 MB/s at links of 2 MB/s, where a quarter to a half was lost and sent again.

| | Cause | Fix | Test |
|---|---|---|---|
| 5101 | The centre has one copy of a region's output, and asks the regions for the others. If any one store was late, it threw away all the answers, so every region's outputs seemed to lack two copies. | It keeps the answers that came. Only the late region's outputs are copied, as if it were dead. | `TestOneSlowRegionHasNoOtherRegionsOutputsCopiedAgain`: 40 needless copies of 20 outputs before, and none now |
| | A store behind a full link gave up on the centre after a second, took it for dead, and sent its outputs to other regions over the same link. | Questions and repairs wait for a far store as long as greetings do. A further copy never goes on to another region because the centre was silent. | Only the second run on many machines |
| 5102 | In a region with one store, the third copy crossed the link as the second had. | The central store that has the second passes it on. A store of 0.8.0 refuses that, and the copy is then sent as before. | `TestAnOutputOfARegionWithOneStoreCrossesItsLinkOnce`: 8.4 MB for an output of 4.2 before |
| 5103 | Delivery looked for holders only where the commit's two copies were, so it crossed the link although the centre had the third. | It asks the centre too. | `TestAnOutputWhoseThirdCopyIsAtTheCentreIsDeliveredFromThere` |

No output was lost. One machine could show none of this, since a grid on one machine keeps two copies.
The rig made the stalls worse than a real link would: its packets were of 60 kB, so that link carried 35 a second for some fifty connections.

**Cost.** Repair around a far store that hangs without refusing begins up to half a lease later. Delivery asks the central stores one more question for each batch.
