# 2069: a chain of a sent file was empty

**Found by** an independent model tester of `tess.map`.

**How it showed.** 0 entries from `TChain.Add` with the caller's `pileup.root/Events`.

**Cause.** Only the exact path of a sent file was kept from compiled code.

**Fix.** So is a path that leads into one. A path that the function joins from other parts is 1601.

**Test.** `test_a_path_into_a_sent_file_is_not_given_to_compiled_code`.

**Cost.** As 1812.
