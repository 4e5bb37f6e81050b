# Beside a hung disk each job takes 5 s and leaves processes behind

**Found by** an independent model tester of the fixes.

**How it shows.** A FUSE disk beside `--dir`, which no job used, hung. 5 of 20 empty jobs ended in 30 s, and the pilot of one slot had 13 processes.

**Cause.** Since the fix of 1987, a sandbox that shows such a disk serves one job, because a pilot may have started there meanwhile. Each new one waits for the disk, and cannot end.

**Tried.** A sandbox was used again, once its supervisor had covered whatever was new. That let a job read another pilot's files ([2202](2202-reused-sandbox-shows-pilot-beside.md)), and was undone.

**Since.** Mounts are [shown whole](../mounts.md), and the code and tests named here went with the views that caused this.
