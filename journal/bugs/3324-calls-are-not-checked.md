# 3324: the Executor, coffea and law lacked a session's setting in silence

**Found by** a model reviewer of the documented limits.

**How it showed.** After the session had set a package's value to 25, a call gave 0.

**Cause.** Only `tess.map` repeated work at home.

**Fix.** The Executor repeats each function's first call in a shielded fork, if its job was quick (`rehearsal.py`). A call may rightly differ by machine, so it is refused only if the session is steady, and two new processes at home both agree with the job.

**Plain settings are now sent** (`assigned.py`), to every kind of job. The source of the script, its notebook cells and its own modules says where to look, and the job gets the value that is there at submission.
That covers an assignment to a package's attribute or into its table, a `set` function with a matching `get`, and a Python setter that only changes plain globals. Comparing all of a package's variables was rejected, since they differ with versions and with lazy loading.
Sending what any setter stores was rejected, since a flag such as `_ready` would make the job skip the real work. Paths, threads, devices and texts that no source spells out stay at home; the first version uploaded a test's password.

**Still open.** Any other setting, such as one in compiled code with no getter, is noticed only where work is repeated at home. Long calls, calls with inputs, coffea and law are not: that would run the grid's work there.

**Test.** `test_assigned.py`, `test_a_call_does_not_lack_a_packages_setting_in_silence`, and its neighbours in `test_executor.py`, of which one is expected to fail.

**Cost.** A fork for each function, up to 16 in an executor, and one more call at home before its result, or four if it differs.

**In 0.9.0.** Calls with inputs, coffea and law have [the same comparison](../one-comparison.md) as a map. What a sample cannot show is a part of 2062.
