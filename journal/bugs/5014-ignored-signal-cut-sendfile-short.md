# 5014: an ignored signal cut `sendfile` and `splice` to a socket short

**Found by** an independent model tester, who ran 24 kinds of wait under a signal every 10 ms, directly and in a job. These two differed.

**How it showed.** One `sendfile` of 4 MiB to a socket with a slow reader gave 262,144 in a job, and all of it directly. A program that does not loop would send a short file.

**Cause.** The tracer finishes a short write from its buffer, and these calls have none.

**Fix.** While one of them writes to a socket that blocks, the thread has its ignored signals blocked, as [other calls do](../ignored-signals.md) once they are made again. So nothing wakes it.

**Cost.** One read of a link in `/proc` for each such call, and three more reads there if it goes to a socket. Not measured.

**Test.** `sandbox.TestAFileIsSentWholeThroughIgnoredSignals`.
