# A streamed read that timed out was committed or saved

**Found by** an independent model tester of the data path, and one of steps and saves.

**How it showed.** `curl --max-time 3 | md5sum` committed the sum of a part: on a slow link, under a paused pilot, when the response was closed late, when the grid had stopped the program, and after a notice.

**Cause.** Only a hang-up after one gap of 0.5 s counted, a write into the socket's buffer passed for a read, and nothing counted after SIGTERM.

**Fix.** A response spoils its run if it was held up and not taken whole. The kernel says which: by a reset, or by the bytes that wait at the reader's end. A range that is dropped at once and asked for again is cleared. Before the next attempt the pilot warms three times what the read had got. A step whose read timed out during our own stop runs again in place, since every new attempt would be stopped too.

**Test.** `TestAReadThatWasHeldUpMustBeTakenWhole`, `TestOnlyWaitsForAColdOrSlowCacheAddUp`, `TestASaveAfterAReadThatTimedOutIsNotKept`, `TestAStepRunsAgainAtOnceIfOurStopTimedItsReadOut`.

**Cost.** `curl | head` on cold data may run again (see 1125). A program that leaves a held-up read in order to save loses that save (see 1130). A held-up response costs a look at the kernel's table of sockets. Not measured.

**Still open.** A timeout on warm data with no wait sends the same packets as `head`. A reader that asks for `Connection: close`, and calls `shutdown` with bytes unread once all have come, leaves no trace in the kernel.

**A wrong guess.** I had argued that only intent tells `curl --max-time 1 URL | wc -c` from `curl URL | head -c 2M | wc -c`, since they send the same packets. But the tracer sees every process's exit code, and curl says 28, as `timeout` says 124.
A job now fails by name if a process exits so within 2 s of a response being left (`TestAReaderThatSaysItHasTimedOutFailsItsJobAndOneThatHasEnoughDoesNot`). So does one that cuts a streamed read short with `timeout` on purpose.

**What cannot be fixed.** A program that catches its own timeout and exits 0 makes the same calls as one that has found its record. The grid has no part in its short count: the reader was the slower side throughout. The last part of that test is expected to fail.

**The remedy.** Since only the user knows, the user can say: with `--whole-reads` every response that is left spoils its run. One that was held up is still the grid's fault, and any other fails the job by name.
A marker that the program writes when it is done was rejected, since a shell script writes it after a timeout too. So was demanding the whole file, which would defeat streaming by columns.
It is off by default because it fails `head`, and any reader that leaves a response once it has found its record, which 0.6.0 documents as allowed. uproot, and both of ROOT's HTTP readers, passed with it on.
A program that fails by itself keeps its own reason, or a kill for memory in the middle of a read would never raise the request. With the option, each connection's end costs a look at the kernel's table of sockets. Not measured.
Tests: `TestWholeReadsFailAProgramThatLeavesOne`, `TestWholeReadsTellTheReadersFaultFromTheGrids`, `TestWholeReadsKeepAShortCountFromCommitting`.

**A further attempt, in 0.9: run it twice.** A reader that has had enough leaves at the same place each time, and I guessed that one with a deadline would not. So a run that leaves a response could be repeated, and kept only if its outputs agree.
I tried the comparison on a real grid before building the rule, with a Python loop that reads 1 MiB at a time from a warm file of 500 MiB, gives up after a second by the clock, and prints its count.

| Program | Six runs gave | The rule would |
|---|---|---|
| 10 ms of work for each MiB | 91, 91, 90, 90, 90, 89 | keep a short count in 3 of the 5 adjacent pairs |
| 300 ms for each | 4 every time | always keep it |
| Sound: uproot writes one histogram (two direct runs) | files with different checksums | never keep it |

It fails both ways, and would double the cost of every job that stops early on purpose. Watching for the timer does no better: this loop reads the clock through the vDSO, which makes no system call.
The same loop on a local file, with no grid, printed 85, 79 and 86, and 4 each time. The short count is the program's own answer, so no system could end this.
