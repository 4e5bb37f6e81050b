# 1602: a sent file's path as a key fails every job

**Found by** an independent model tester of the fixes.

**How it showed.** `{p: load(p) for p in glob(...)}` at a module's top fails the job as it loads, even if unused. 0.5.0 was right.

**Cause.** What 1502 puts in the place of a path that an import made fails when it is hashed.

**Still open.** No fix was tried, for lack of time. The stand-in of 1601 can be a key, but a lookup by the job's own path would then miss in silence. Undoing 1502 would bring back wrong results.

**Test.** `test_a_sent_files_path_may_be_a_key` is expected to fail.
