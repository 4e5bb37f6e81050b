# 310: a link counted each file twice

**Found by** an independent model tester of the archives.

**How it showed.** With `latest -> v2` in a folder, 3 files gave 6 results.

**Cause.** Only loops were looked for.

**Fix.** Origins send each file's inode, and the leader keeps one path of each after it has applied the patterns: one that passes no symlink, if that is known.

**Test.** `datasets.TestADatasetIsWholeOrRefused`.

**Cost.** Nine bytes for each listed file. Hard links count once too.

**Second fix.** A list with sizes was never looked at, and named paths were compared 20,000 at a time. The client now has the origins look up all the files that share a size, with the new call `FindAliases`, and drops the aliases. `datasets.TestAListNamesEachFileOnce` shows it. It costs a look-up for each such file, and 10 s if an origin is silent.

**Third fix.** Two files of one size that share an adler32, or with none their name, are refused if only a silent origin may have one of them. `userapi.TestAListWithTwinsNeedsTheOriginThatHasThem` shows it. Such a list must wait for that origin, or its drain.

**Fourth fix.** It replaces the third, and its test. `get` compares the hashes of what a task has read, so links that no listing could see are found too: see [one file under two names](../equal-inputs.md). `userapi.TestResultsThatCountAFileTwiceAreFetchedOnlyOnRequest` shows it.

**Fifth fix.** `tess logs` of a finished task makes the same check, since many programs print their result. The same test shows it. The logs of one job, or of a task that is not done, are for finding faults and are not checked. `cat` reads one file, and so counts nothing. The page has the check too.
Like `get`, `logs` now waits while the only origin of two equal inputs is down.
