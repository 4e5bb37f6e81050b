# 2068: an import from a sent folder failed in silence

**Found by** an independent model tester of `tess.map`.

**How it showed.** 2,000 for 4,000, after `sys.path.insert` with the caller's path and an import inside `try`.

**Cause.** Python's importer does not use the functions that the view replaces.

**Fix.** A last finder looks in the copies, and notes a module that is not there either.

**Test.** `test_an_import_from_the_callers_folder_finds_the_copy_or_is_noticed`.

**Cost.** None known.
