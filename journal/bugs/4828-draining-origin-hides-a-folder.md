# A dataset was short while a draining origin lacked a disk

**Found by** an independent model tester of the operator's tools.

**How it showed.** The new origin had part of a folder, whose disk was away at the old one. `dataset add` took 2 files of 4.

**Cause.** The fix of [4041](4041-new-origin-makes-short-dataset.md) asked nothing of a draining origin while another stayed.

**Fix.** A draining origin's folder is missed too, for the files that no other origin lists.

**Test.** `TestAFolderIsMissedAtADrainingOriginUntilAllOfItIsElsewhere`.

**Cost.** A folder that is deleted during a drain must be forgotten at that origin too.
