# `sort | head` beside a loop had every cold streamed step thrown away

**Found by** an independent model tester of the fixes.

**How it showed.** With `(while sleep 0.5; do :; done) &` before the pipeline, twelve steps took thirteen attempts. The result was right.

**Cause.** The [fix of 4080](4080-head-spoilt-cold-steps.md) took the exit of any process during a stall, here `sleep`, for the reader's.

**Fix.** The tracer does not count a broken pipe if the same thread had written to that pipe within the last 50 ms. That reader was there, and was being fed, so it did not leave for want of data. Nor does it count a `SIGPIPE` that a handler raises again, as `sort`'s does.

I rejected counting only the exits of processes that hold a pipe, since many programs close their input first.

**Test.** `TestOnlyAReaderThatWasKeptWaitingMayHaveMetADeadline`.

**Cost.** None is expected: it needs no further system call. A slow writer whose reader leaves beside such a loop can still have its step run again.
