# 6702, 6703 and 7105: a dataset's name was taken for proof of one sample

**Found by** independent model testers of Python and of the command line.

**How they showed.** Skims of `ttbar@1` and `ttbar@2` became one sample without their differing cross sections, and a yield was 200 for 80,000 and 83,000 (6702). `task.meta()` gave two such samples the last one's metadata (6703).
`dataset add --extend --meta sumw=17` changed a background's 9000 without `--replace-meta`, since the new files' sample had a known name (7105).

**Cause.** Each took outputs of one name to have one set of metadata.

**Fixes.** A dataset is refused if two outputs of one name and labels would have different metadata. To keep them apart under made-up names was rejected: a sample that has grown has a new `sumw` too,
and its two parts would then each be weighted as the whole. Only the user knows which it is. The check for `--replace-meta` has lost its exception. `meta()` adds the labels to the keys of samples whose metadata differs, as `results()` does, and raises if that is not enough.

**Tests.** `datasets.TestOutputsOfOneNameAreOneSampleOnlyIfTheirMetadataAgrees`, and `test_samples_of_one_name_keep_their_own_metadata`.

**Cost.** To extend a sample with a new total now always needs `--replace-meta`, as the manual says.
