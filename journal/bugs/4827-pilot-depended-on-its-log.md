# A pilot died, or held its jobs for ever, when its log could not be written

**Found by** an independent model tester of the operator's tools.

**How it showed.** With its output in a full pipe, a pilot kept its lease and never reported two failed jobs. With a pipe that had lost its reader, it died at its next line.

**Cause.** The fixes of 4620 and 4699 guarded the servers' loggers. A pilot uses the default one.

**Fix.** That one is guarded in the same way, and its lines keep their form.

**Test.** `TestAPilotWhoseLogHasLostItsReaderWorks`. The hang has the test of the shared writer, `TestALogThatHangsIsWaitedForOnce`.

**Cost.** Past 1 MiB, lines are dropped and counted while the log hangs.
