# 2168: a changed cut is refused though it reaches no package

**Found by** an independent model tester of `tess.map`.

**How it showed.** The job failed by name: one dictionary had both a value for `np.seterr` and a lambda that reads the cut.

**Cause.** Since the fix of 2070, a lambda's digest has the globals that it names, and a dictionary is compared whole.

**Still open.** Nothing shows whether the import called the lambda, and to leave its globals out would bring back 2070's wrong result. `test_a_cut_may_change_though_a_lambda_beside_a_setting_reads_it` is expected to fail.
