# 4285: a function that wrote beside its module was left unchecked

**Found by** a model developer, by putting back tests that release 0.7.0 had deleted.

**How it showed.** A sound map warned that its trials had met a read-only file system.

**Cause.** A trial got a writable copy of the working folder at another path, and only of its top level.

**Fix.** The copy has the inner folders too, and is mounted in the working folder's place.

**Test.** `test_files.py`, `test_a_miss_that_changes_nothing_is_accepted`.

**Cost.** Up to 32 MiB of memory during a trial of a function that writes there.
