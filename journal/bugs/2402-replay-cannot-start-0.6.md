# A replay cannot start a build of release 0.6

**Open.** The record does not say who found it.

**How it shows.** `tessbench replay --tess` fails with such a build.

**Cause.** The replay founds its grid with its own code, in a format that release 0.6 refuses.

**Fix.** None was built. The replay would have to found the grid and issue every token through the other build's commands, which is code only for an old program.

**Test.** `queue.TestRelease06CanOpenAGridThatAReplayHasFounded`, expected to fail.
