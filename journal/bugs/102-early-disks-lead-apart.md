# Disks from before the others joined led a history of their own

**Found by** an independent model tester of the control plane's history.

**How it showed.** The first matchmaker, or the first two, came back on images from before the group grew. They acknowledged tasks under used ids, and the stores obeyed their tombstones and deleted committed outputs.

**Cause.** Recovery asks only the members that a disk lists. A lone member learned of others only from reports, a pair never did, and neither servers nor tokens could tell one history from another.

**Fix.** Probes carry the membership. A member that every quorum includes, and whose log holds no change, is outdated by any newer one. Leaders mark tokens and their answers to servers with a point in the log, and refuse callers whose point they lack. An outdated disk is marked, and takes no part until it is replaced.

**Test.** `TestSeedsWithEarlyDisksAndMovedMembers`, `TestAnEarlyDiskThatStartsFirstYieldsToThoseThatAskIt`, `TestTwoEarlyDisksYieldWhenTheLinkIsBack`, `TestASoleLeaderServesOnlyThoseWhoseHistoryItHas`, `TestMatchmakersThatAreAllPutBackStopAndCanBeRestored`.

**Cost.** Tokens are about 35 bytes longer. Servers' calls carry a header, and each server saves a small file every 2 s while the log moves. A group of one or two holds users back for its first second after a restart. Speed is not measured.

**What was left.** An early disk that heard no matchmaker and no server got exactly the input of a real sole matchmaker, and served. Now neither tells users anything until [stores have its log](../log-tail.md). Test: `e2e.TestAnEarlyDiskThatHearsNobodyConfirmsNothing`.
