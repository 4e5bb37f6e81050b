# A replay could not start a build of release 0.6

**Found by** somebody whom the record does not name.

**How it showed.** `tessbench replay --tess` failed with such a build, and did not say why.

**Cause.** The replay founds its grid with its own code, in a format that release 0.6 refuses.

**Fix.** It asks the build for its version, and refuses one from before 0.7 with the cause. To run one, it would have to found the grid and issue every token through that build's commands, which is code only for an old program.

**Test.** `replay.TestABuildFromBeforeRelease07IsRefusedWithTheCause`. It replaces an expected failure which asked that release 0.6 could open such a grid.

**Cost.** Release 0.6 is measured only by its own `tessbench`.
