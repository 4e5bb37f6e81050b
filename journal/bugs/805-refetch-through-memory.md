# 805: a full cache fetched a file once for each reader

**Found by** an independent model tester of the documented limits.

**How it showed.** With no leader, eight readers of 40 MB made the origin send it 7.7 times. Beside a running job's pins, six readers made it six times.

**Cause.** Blocks for which nothing may be evicted pass through memory, and what outgrows that is fetched again.

**Fix.** Without a leader, a block that is wanted again after it has passed takes the place of blocks that no bound job reads. The same readers now cost 1.16 copies.
A cache learns which those are from the pins that it keeps on disk and from the relays, also after a restart: see [1468](1468-restart-lost-the-pins.md).
A relay with no leader keeps its record on disk, and removes that copy before its next binding. With a restart of the relay, 7.7 copies became 1.16.

**Test.** `cache.TestWithoutALeaderABlockPassesThroughMemoryOnlyOnce`, `TestACacheThatRestartsWithNoLeaderRemembersThePins`, `relay.TestARelayThatRestartsWithNoLeaderKeepsItsRecordOnlyIfItIsComplete`.

**Cost.** That of 1468, and the relay's file `handed.v1`. The first binding after an outage waits for its removal.

**Beside pins.** Each reader evicted the file's oldest blocks, which the next needed first, and memory stood idle. Now such a file fills the memory, and then gives up what lies behind its reader (`TestBesidePinsOnlyWhatFitsNowhereIsFetchedAgain`).
Six readers cost 1.47 copies. Most of that gain is the memory, which is 256 MiB however large the disk; on a large cache only the order counts. A first version spared the file at the cost of files of a higher rank, which an older test caught.
When pins and the file exceed disk and memory together, a second reader must evict a bound job's block, fetch again, or wait for a pin to go.
Waiting was tried. A reader whose own file is pinned, and which reads a block twice, then waits for ever. If only readers of unpinned files waited,
a second `tess cat` would hang for as long as the jobs run, and for ever if a job waits for that reader. That is worse than the refetch, and was not built.

**Still open.** With no leader, it remains when a relay of the region cannot tell what it has handed out. The cache then cannot know which blocks are bound: a relay that is down may have handed out any.
It must risk a bound job's blocks (1468), stop running jobs until a leader returns, or fetch again. It fetches again.
Evicting all the same was tried. The file then crossed 1.08 times, and `TestACutOffCacheEvictsNothingIfARelayCannotTell` failed, since 0.5 MB went that a bound job may have needed. P4 forbids that, and allows the refetch.
