# After `cd`, steps of `tess.stay` were not fresh

**Found by** an independent model tester of the clients.

**How it showed.** A step filled in `../card.txt`, and the next found it filled: seeds 0 0 2 2.

**Cause.** Only the current folder was watched.

**Fix.** The job's whole directory is.

**Test.** `test_no_step_follows_one_that_changed_a_file_above_its_folder_on_tmpfs`.

**Cost.** None.
