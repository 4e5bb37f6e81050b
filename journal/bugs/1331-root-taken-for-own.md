# 1331: ROOT on `PYTHONPATH` was taken for an own module

**Found by** an independent model tester of the clients.

**How it showed.** Every job of `tess.map` that imported ROOT failed.

**Cause.** Only the standard library and site-packages counted as installed.

**Fix.** So do ROOT and cppyy, what lies under `$ROOTSYS/lib` or `/cvmfs`, and the files that pip has recorded in a `--target` folder.

**Test.** `test_what_is_installed_on_the_path_is_not_own`.

**Cost.** Such a package no longer travels, and must be in the job.
