# 2168: a changed cut is refused though it reaches no package

**Found by** an independent model tester of `tess.map`.

**How it showed.** The job failed by name: one dictionary had both a value for `np.seterr` and a lambda that reads the cut.

**Cause.** Since the fix of 2070, a lambda's digest has the globals that it names, and a dictionary is compared whole.

**Open in 0.6.0.** Nothing shows whether the import called the lambda, and to leave its globals out would bring back 2070's wrong result.

**In 0.7.0.** What an import hands to a package is now compared without following lambdas, and the witnesses cover the rest ([how](../map-checks.md)).
