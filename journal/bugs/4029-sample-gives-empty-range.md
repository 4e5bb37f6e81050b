# 4029: `--sample` gave a small file an empty range, which `TTreeReader` read to the end

**Found by** an independent model tester of the clients.

**How it showed.** A sample of 1% had 58 of 80 events.

**Cause.** A file whose share came to no entry was run with `{first}` = `{last}`, as an empty file is, so that its job had outputs.

**Fix.** It is not run. Merges pass over a sampled job that had no entries, and a merge job that has only such parts makes nothing. Two other empty ranges were tried, at 0 and at the file's end, and `TTreeReader` reads the whole file for both. Taking at least one entry was rejected, since small files would then count too much.

**Test.** `entries.TestASampleOfNoEntryGivesNoEmptyRange`, `userapi.TestRangesThatAreLeftOutOrSampled`, `test_a_sample_may_have_no_entry_of_some_files_or_of_any`.

**Cost.** Such a job has only its logs. Pilots of 0.7.0 still give the empty range.
