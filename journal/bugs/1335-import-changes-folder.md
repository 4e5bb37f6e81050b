# 1335: a `chdir` at import failed every job

**Found by** an independent model tester of the clients.

**How it showed.** The result could not be written. For the registries of this find, see [1332](1332-subclasses-lost.md).

**Cause.** The import runs in the job, which stayed in the other folder.

**Fix.** The job returns to its own folder after the imports.

**Test.** `test_an_import_leaves_the_job_in_its_folder`.

**Cost.** None.
