# 3308: the Executor sent files as they were some time after `submit`

**Found by** an independent model tester of whole analyses.

**How it showed.** A loop that rewrote a card gave all three calls the last mass.

**Cause.** Files were read when the batch was submitted.

**Fix.** `submit` keeps a copy of the files, and a call whose files have changed starts a new batch (`snapshots.py`). A file that changed within 3 s of the last look is compared by its bytes, since two writes can have one date. Refusing a changed file was rejected, since the loop is sound.

**Test.** `test_a_call_has_the_files_of_its_moment`.

**Cost.** A copy of the sent files in the temporary folder, and a `stat` of each at every `submit`; not measured.
