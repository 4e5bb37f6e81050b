# A second `tess.stay` in a script never ran

**Found by** an independent model tester of the clients.

**How it showed.** `tess.stay gen.py && tess.stay calibrate.py` committed uncalibrated output.

**Cause.** The check asked only whether the last command was one.

**Fix.** Every call must be the last thing that the script does.

**Test.** `split.TestACommandThatCannotStayUpIsRefused`.

**Cost.** None.
