# 4665: law on the grid set existing folders to mode 755

**Found by** an independent model tester of the operator's tools and connectors.

**How it showed.** An output folder of mode 2770 or 700 became readable to all.

**Cause.** `shutil.copytree` gives every folder the mode of its source.

**Fix.** Files are moved into an existing folder one by one, and the folder is left alone.

**Test.** `test_branches_may_add_to_a_file_of_their_shared_folder`.

**Cost.** None.
