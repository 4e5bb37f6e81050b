# `tess.stay` relied on one folder for its probe

**Found by** an independent model tester of the fixes.

**How it showed.** It died after `unset TMPDIR`, or in a read-only folder. With only `TMPDIR` on tmpfs, mapped writes there went unseen (2234).

**Cause.** The probes of 2085 and 2147 tried one folder, and had to succeed.

**Fix.** Each watched folder is tried, and one that takes no file counts as tmpfs.

**Test.** `test_a_step_runs_with_no_tmpdir_at_all`, and `test_no_step_follows_a_mapped_write_in_any_watched_folder`.

**Cost.** If any is on tmpfs, all are hashed at each step.
