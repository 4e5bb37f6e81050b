# A passing read error made matchmakers set their state aside

**Found by** an independent model tester of the core.

**How it showed.** Two members of three restarted during 3 s of read errors. Both set their whole state aside, and there was no leader for good.

**Cause.** One failed read counted as damage, whatever the state of the others.

**Fix.** After a read error a member sets its state aside only if another says that a majority has theirs without it. Otherwise it starts again until the disk answers. The periodic reading of the tables acts only on a second failure in a row.

**Test.** `TestAnUnreadableStateIsSetAsideOnlyIfTheOthersCanDoWithoutIt`.

**Cost.** A new call between members. Beside members of release 0.5, which lack it, one with a bad sector keeps starting again until it is emptied or another is upgraded.
