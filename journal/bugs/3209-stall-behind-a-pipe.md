# A cache's stall committed the sum of nothing

**Found by** an independent model tester of the pilots.

**How it showed.** A cache was paused under `cat {input} | timeout 2 cat | md5sum`, with `--stream=file` and `SIGPIPE` ignored. The job committed.

**Cause.** A stall spoiled a run only if the reader itself left or got a signal. This reader took its bytes, found nobody to give them to, and ended by itself.

**Fix.** The tracer tells whenever a process loses its reader or is ended by a signal. If that happens during a stall, or within two seconds of one, the run is discarded, however it streams. Without tracing, a process that ignores `SIGPIPE` and fails with a held-up file open spoils the run.

I rejected counting such an event at any time in the run. Set-up scripts are full of `| head`, and a long job that meets a stall in every run would never end.

**Test.** `TestAStallSpoilsARunWhoseReaderOutlivesItsDeadline` and `TestAProgramThatEndsAProcessAroundAStallSpoilsTheRun`.

**Cost.** A sound run that uses `kill` just after a stall is repeated, and [at first](4080-head-spoilt-cold-steps.md) so was one that used `head`. That is not measured.
