# 8473, 8472 and 8354: a reading gave a folder to the wrong task

**Found by** independent model testers of the fixes of 6602 and 8352.

**How they showed.** Two tasks had had one folder, or asked for it, and then the destination was moved or verified. The owner's delivery stopped, and after a move to empty storage the folder got the other task's files.
The other was a newer try that had been discarded (8473), a task that had been refused and had lost a job to `rm` (8472), or one whose only copies had been deleted and given up (8354).

**Cause.** The order in which deliveries were opened again decided, and it was a guess from tasks' numbers and flags.

**Fix.** [The folder's mark decides](../whose-folder.md), at the present url and then at the former one, and otherwise the log's time of the latest mark. The order by kinds is gone.

**Tests.** `e2e.TestAReadingNeverChangesWhoseFolderItIs`, `TestTheMarkSaysWhoseFolderItWasBeforeAMove` and `TestAReadingLeavesAClearedFolderToTheTaskThatIsOnItsWay`.

**Cost.** Three fields in the log, which only gated commands set, and one or two more looks for each delivery in a reading.
