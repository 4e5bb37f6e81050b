# A script that ran its program again with a larger stack failed

**Found by** an independent model tester of the fixes.

**How it showed.** `./fit || (ulimit -s 100000; ./fit)` failed after eight attempts. Release 0.7.0 committed the right result.

**Cause.** The fix of 4083 took every inherited limit on the stack for the site's, even Linux's own.

**Fix.** A soft limit of 8 MiB or more, with no hard one, is not the site's. A program that outgrows it crashes on its user's machine too, so that crash is like any other of its own. A lower limit, or a hard one, still spoils the run. So does the usual limit on open files, since that differs between ordinary machines.

**Test.** `TestTheUsualLimitOnTheStackIsNotTheSites` and `TestAHardLimitOnTheStackIsTheSites`.

**Cost.** A script that hides such a crash commits, as it does when it hides any other failure of its own.
