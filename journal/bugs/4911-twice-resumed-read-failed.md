# A streamed read that was resumed twice failed its job

**Found by** an independent model tester of the pilots' fixes. The fix of [4814](4814-trailer-forgave-a-timeout.md) caused it.

**How it showed.** A loop of `curl -C - --max-time` got every byte, and the job failed for a read that it had left.

**Cause.** Only the last request was compared with those that were left, and it began beyond what the first had been sent. A response that had been sent whole, as the last few MB are, could not be resumed at all.

**Fix.** A response that is made up for makes up for those that it has resumed. One that was sent whole can be resumed, except in the last 4 KiB.

**Test.** `TestOnlyAChainOfResumesMakesUpForATimeout`.

**Cost.** None.
