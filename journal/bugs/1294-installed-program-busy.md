# A program that had just been installed could not be run

**Found by** a test that failed now and then, `TestUnderAnOldLeaderAnUpgradedMatchmakerChecksTheStores`.

**How it showed.** A local grid's first server failed to start: "text file busy".

**Cause.** `localgrid.Install` wrote the program while another goroutine started a child, which held a copy of the open file.

**Fix.** It closes the file with `execfile.Close`, as pilots do.

**Test.** `TestAnInstalledProgramRunsAtOnceThoughOthersAreStarting`.

**Cost.** None.
