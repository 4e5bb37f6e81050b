# Two matchmakers that relied on the waiver stopped at their next election

**Found by** an independent model tester of the control plane.

**How it showed.** The stores were lost one by one until a single site's were left, and the grid worked on by the waiver of [4063](4063-small-grid-refuses-regions-stores.md). After a pause of three seconds and an election, it took no work.

**Cause.** Each leader waited for two zones to have an entry of its own before it relied on the waiver, and only one was left.

**Fix.** A leader logs that it has come to rely on it. Its successor does so at once if it has [run beside that process](4784-election-counts-as-start.md). The entry alone would not do: a disk that was put back could hold it, while a later disk had taken the waiver back.

**Test.** `TestAnElectionIsNoStartForASmallGroup`. The simulation had run waivers or pauses, and never both. `TestSeedsWithZonesAndPauses` does, and passed seeds 1 to 6,000 before this change and 1 to 7,500 after it.

**Cost.** A new logged command, once every matchmaker is upgraded.
