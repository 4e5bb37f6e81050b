# 8808: maps are not reused after a site's file has changed while their starter waited

**Found by** an independent model tester. It is in release 0.9 too. **Open**, and no fix has been tried.

**How it shows.** A site's file changes while a Python starter waits. No map that this starter forks, and that reads the file, is later reused, though `submit` says that its steps have been run before. The answers are right.

**Cause,** by reading. `NoteSite` (`job/sitefiles.go`) refuses a file that has changed since the job began, and for a fork that is when its starter began.

**Test.** `known-issues/others/8808-starter-ends-reuse-after-a-change.py`.
