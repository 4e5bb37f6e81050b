# 3324: the Executor, coffea and law lacked a session's setting in silence

**Found by** a model reviewer of the documented limits.

**How it showed.** After the session had set a package's value to 25, a call gave 0.

**Cause.** Only `tess.map` repeated work at home.

**Fix.** The Executor repeats each function's first call in a shielded fork, if its job was quick (`rehearsal.py`). A call may rightly differ by machine, so it is refused only if the session is steady, and two new processes at home both agree with the job.

**Still open.** Long calls and calls with inputs are not repeated, nor are coffea's chunks, which read their file from the pilot. Repeating those would run the grid's work at home. Comparing packages' variables in place of answers was rejected, since they differ with versions and with lazy loading. law's tasks come from modules, whose imports a job repeats.

**Test.** `test_a_call_does_not_lack_a_packages_setting_in_silence`, and its neighbours in `test_executor.py`, of which one is expected to fail.

**Cost.** A fork for each function, up to 16 in an executor, and one more call at home before its result, or four if it differs.
