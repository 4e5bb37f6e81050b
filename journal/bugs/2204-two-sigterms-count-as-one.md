# Two SIGTERMs counted as one, and the save that the second had cut short was kept

**Found by** an independent model tester of the fixes.

**How it showed.** Every process got `SIGTERM` twice, 1 to 5 ms apart. About one job in 30 of the program of 2081 committed a sum such as 1400282 for 1600000.

**Cause.** The fix of 2081 counted the supervisor's signals. The kernel and Go's runtime merge two that come close together, while the program may take both.

**Fix.** A signal from outside spoils a run's save as it does its outputs. The exception for a lone process is gone, and with it the wait of 250 ms after a notice.

**Test.** `TestWhenEveryProcessIsSignalledNoSaveStands`.

**Cost.** [2203](2203-signal-to-all-loses-saves.md).
