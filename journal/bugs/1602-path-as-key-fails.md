# 1602: a sent file's path as a key fails every job

**Found by** an independent model tester of the fixes.

**How it showed.** `{p: load(p) for p in glob(...)}` at a module's top fails the job as it loads, even if unused. 0.5.0 was right.

**Cause.** What 1502 puts in the place of a path that an import made fails when it is hashed.

**Fix.** The path stays the caller's text, and leads to the sent copy (see 1601).

**Open in 0.6.0.** Where the sent code makes paths from `__file__` or the working folder, the stand-in stays, since a key in one spelling would miss the other. With ROOT or `ctypes` the path can be a key and be copied, but not be opened (1812). See `test_a_path_that_may_mean_either_place_fails_by_name`.

**Test.** `test_a_sent_files_path_may_be_a_key`, `test_a_sent_files_path_may_be_a_key_beside_compiled_code`.

**Cost.** None.

**In 0.7.0.** A job now has sent files at the caller's paths, by mounts, and the tracer records what it misses ([how](../map-checks.md)).
