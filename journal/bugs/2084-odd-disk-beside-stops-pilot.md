# A disk beside --dir that failed with an unusual error stopped the pilot

**Found by** an independent model tester of the fixes.

**How it showed.** A disk that no job used answered `EKEYEXPIRED` or `ESHUTDOWN`. The pilot built no sandbox, and exited 1 when it was started again.

**Cause.** Since the fix of 1987 every disk beside `--dir` is covered as a pilot's, and only six errors counted as a failed disk.

**Fix.** On another disk, any error of the look at the folder does. The folder is covered once the disk answers, whatever it says until then.

**Test.** `TestADiskBesideMayFailWithAnyError`.

**Cost.** None.
