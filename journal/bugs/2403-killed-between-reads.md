# 2403: a reader of a path that was killed between two reads was not noticed

**Found by** `stream.TestShortWaitsForOneFileAddUp`, which failed three times on busy machines.

**How it showed.** `timeout 2 cat {input}` was kept waiting at every read, and killed, and the run was judged sound.

**Cause.** Only reads were judged. On a busy machine the signal can come when the reader has had one answer and has yet to ask again.
`cat {input} | timeout 60 wc` is the same kind, and always showed it: `cat` takes its answer and dies of `SIGPIPE`.

**Options.** Spoiling every held-up file that is closed before its end would run most cold analyses twice, since they read only some columns.
Sparing files that were read out of order does not help, since a reader may open the file anew for each range.
The flag `PF_SIGNALED` would not do either: the kernel sets it on the other threads of a program that exits in peace. These three were rejected by reading.

**Fix.** FUSE tells of every close, and waits for the answer, so the pilot hears of a process's end before its parent does. If the file was held up, the pilot reads the thread's exit code in `/proc`.
A signal there counts as one during a read does.

**Test.** `stream.TestAReaderThatIsKilledBetweenReadsSpoilsTheRunIfItsFileWasHeldUp`.

**Cost.** Each close is a call to the pilot. `cat {input} | head` on cold data runs again, as `curl | head` does, and so does a program that crashes there, before it uses a try.
