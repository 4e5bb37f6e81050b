# 4126: a mean under its file's name was refused

**Found by** an independent model tester of the fixes.

**How it showed.** `{chunk.path: mean}` was refused, though each file was one range.

**Cause.** The fix of 2390: its [trials](2390-map-adds-constants.md) counted against any task of two ranges.

**Fix.** The default reduce notes where it has added two values, and a finding counts only there. One under a file's path counts for every file.

**Test.** `test_a_number_is_refused_only_if_it_has_been_added`.

**Cost.** A result carries the names of what was added.
