# 3329: the tutorial failed in a virtual environment

**Found by** an independent model tester who followed the manual.

**How it showed.** Jobs could not run the environment's Python.

**Cause.** It is a link into `sys.base_prefix`, which the tutorial did not mount.

**Fix.** The tutorial mounts both.

**Test.** `test_the_tutorials_grid_runs_a_virtual_environment`.

**Cost.** None.
