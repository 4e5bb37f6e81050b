# `tess up` let any job read the admin's credential

**Found by** an independent model tester of the known limits.

**How it showed.** Where namespaces are forbidden, another user's job read the grid's folder, and `tess up` said nothing.

**Cause.** It gave every pilot `--any-user`.

**Fix.** It builds a sandbox first. If the machine refuses, its pilots and factories get tokens for the admin's jobs alone, and it says so. No pilot has `--any-user` unless `tess up` was given that, and one that later finds itself without namespaces serves only the admin, by `--fallback-user`.

**Test.** `TestUpRunsOnlyTheAdminsJobsWhereItCannotIsolateThem`, `TestAPilotOfUpThatLosesItsNamespacesServesOnlyTheAdmin`.

**Cost.** One sandbox at each start. Other users' jobs wait on such a machine.
