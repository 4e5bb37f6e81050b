# 4030: with `--entries-per-step`, `--sample` took other entries

**Found by** an independent model tester of the clients.

**How it showed.** A sample of 1% of 100,000 entries lay from 1,458 to 91,557, but with ranges of 1,000 it was one block in the file's first tenth.

**Cause.** The sample was cut into ranges first, and each range then went to a stretch.

**Fix.** The stretches are those of the plain sample, and each is cut into ranges.

**Test.** `entries.TestASampleIsTheSameWithFixedRanges`, `userapi.TestRangesThatAreLeftOutOrSampled`.

**Cost.** A new field of the program says so, since the attempts of a job must agree. Such a task waits for pilots of this release, and the last range of each stretch may be short. Tasks from before the matchmakers' upgrade keep the old cut.
