# `tess.stay` died if `TMPDIR` was missing

**Found by** an independent model tester of the fixes.

**How it showed.** A set-up script had exported a folder that the machine lacks.

**Cause.** The probe of 2085 wrote there.

**Fix.** It writes in the job's directory.

**Test.** The tests of `test_stay.py` that use named pipes now have no `TMPDIR`.

**Cost.** None.
