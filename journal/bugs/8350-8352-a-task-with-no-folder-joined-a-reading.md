# 8350 and 8352: a task that had no folder took part in a move

**Found by** an independent model tester of the fix of 6602.

**How they showed.** In 8350, a task with `--drop-copies` failed, and its owner submitted it again to the same folder. From then on `tess admin verify` always failed.
In 8352, a command was run twice, and the second delivery was refused the folder. After a move the second task had that folder, and the first one's only copies could not follow.

**Cause.** A reading opened every delivery again, the newest first, and took each that was meant to drop its copies for one that had.

**Fix.** A delivery that ended with no job committed is left alone. One has only copies if it has dropped some, or has marked its folder and may drop them.
Those are opened first, then the others that have marked their folders, and then the rest.

**Tests.** `e2e.TestATaskThatDeliveredNothingHasNoPartInAMove` and `TestAFolderStaysItsTasksThoughALaterOneWasRefusedIt`.

**Cost.** For a delivery with `--drop-copies` that has no mark, the leader looks through the task's jobs for one that was dropped.
