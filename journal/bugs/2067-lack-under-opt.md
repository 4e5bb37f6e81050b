# 2067: a lack under /opt passed in silence

**Found by** an independent model tester of `tess.map`.

**How it showed.** 0 for 30,000.

**Cause.** System folders were left out, since packages probe them.

**Fix.** A lack there counts if a text that was sent names it, or a folder that it is in. Only `/dev`, `/proc`, `/sys` and Python's own folder never count.

**Test.** `test_a_lack_in_a_machines_own_folder_counts_if_the_user_named_it`, `test_a_machines_state_is_no_lack`.

**Cost.** A function that tries such a path and falls back on another is refused, as elsewhere.
