# Another pilot's hung disk hangs this pilot's jobs

**Found by** an independent model tester of the fixes; the fix of 612 caused it.

**How it showed.** A killed pilot's folder lay on a hung disk inside this pilot's `--mount`. A job that never touched it stayed running. 0.5.0 runs it.

**Cause.** The pilot looked at each listed folder with no time limit.

**Fix.** It no longer looks at them, nor at a mount point beside its `--dir`. The supervisor covers each from a goroutine. If the folder is on another disk than the mount's, and that is silent for 5 s or has failed, the job starts and the cover follows when the disk answers. Closing the whole disk was rejected: a program that ignores errors would take a slow disk for an empty one.

**Test.** `TestAHungDiskInAMountHoldsUpNoSandbox`, `TestAPilotThatStartsAgainIsHiddenAgain`.

**Cost.** Each new sandbox takes 5 s while the disk hangs. A job that waits for that disk can get in before the cover; see 612.
