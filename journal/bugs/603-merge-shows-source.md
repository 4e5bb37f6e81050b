# A merge showed its source to strangers

**Found by** an independent model tester of the guards.

**How it showed.** Bob merged Alice's task. Carol, who shares a group with Bob only, read Alice's environment, sent files and outputs through the merge.

**Cause.** A merge copies its source's environment and files, and had all of its owner's groups as readers.

**Fix.** It is hidden from the groups that may not see its source, and so are its retries and datasets. For a merge that 0.5.0 logged, `show`, `get` and `run-local` check the source, for as long as that exists.

**Test.** `TestWhatComesFromATaskIsShownOnlyToItsReaders`.

**Cost.** A gated field in the log: a merge that needs it exits 75 until every matchmaker is upgraded.
