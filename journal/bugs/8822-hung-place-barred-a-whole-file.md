# 8822: one hung read barred every reader of the file's sound parts

**Found by** an independent model tester, before any release. While 256 KiB of a file hung, a job that streamed a place 40 MiB further on waited until the archive was well. With 0.9.0 it took a second.

**Cause.** The fix of 6901 barred all of a file's runs while one was stuck.

**Fix.** Only fetching ahead is barred. The run at which a reader stands is always asked for, so a hung file has at most one window out, and one run for each reader.
Barring only once the stuck runs fill a window was dropped on paper: one reader's fetching ahead into a hung stripe fills it.

**Test.** `TestAPlaceThatHangsHoldsUpOnlyItsOwnReaders`.

**Cost.** While a part hangs, a reader of the file's other parts gets one run in each round trip, and the file is not staged. Each reader that comes to a hung place holds its run's share of the window until the origin says so, about half a second.
