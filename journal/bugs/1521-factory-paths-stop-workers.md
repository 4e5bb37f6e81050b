# A factory's own paths made its pilots refuse to run

**Found by** an independent model tester of the fixes; caused by the fix of 602.

**How it showed.** With the shipped layout, each pilot exited with `cannot keep /etc/tess/site.token from jobs`, on a worker that had no such file.

**Cause.** A factory hides its folder and token in case workers share them, and the pilot took a missing path for a secret that is yet to be made.

**Fix.** A missing path is refused only inside a mount. The factory lists its own paths in `TESS_FACTORY_PATHS`, which earlier pilots ignore, and those are not refused there either while missing. All stay hidden.

**Test.** `TestAnotherMachinesPathsAreNotRefused`, `TestAPilotIsToldWhichPathsAreTheFactorys`.

**Cost.** If such a path is made later, in a folder that cannot be rebuilt, a job that is already running sees it, as before that fix. A factory of 0.5.0 whose paths are missing inside a worker's mount must be upgraded first.
