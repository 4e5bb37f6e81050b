# 8950 to 8953: what the fixes of 8820 to 8822 left or caused

**Found by** an independent model tester, who attacked those fixes. All four are open, with scripts in `known-issues/links/`. Each showed twice in two runs, and its control passed.
No fix was tried, since there was no time to have one checked. Neither 8950 nor 8952 is worth undoing its fix, which ended a wrong answer and an overload that needed no fault.

## 8950: a lost request waits behind files on tape

With 40 requests silent, a lost one was not made again in 45 s. Before the fix of 8821 its job committed after 11 s.

**Cause.** `spares.await` gives its four turns in order of arrival, and each silent request keeps one for ten seconds. By arithmetic, from about 140 silent requests the wait is the six minutes of 0.9.0.
An idea is to give some of the turns to the request that fell silent last.

## 8951: two versions with one validator are joined

Two servers took turns behind a front that gave 1 MiB an answer. Their copies differed, but had the same size and date, and so the same ETag of nginx's kind. A job committed the sum of a mixture, and the check passed. 0.9.0 does this too.

**Cause.** `versionOf` believes any strong ETag or old date, even one that `weakTag` distrusts, and the second reading mixes alike. Distrusting them would put nginx and Apache under 8839.

## 8952: a damaged file is read without end

The list had an adler32 that the file lacked, and the archive gave short answers with no version. The file was sent 56 times in 30 s while its job waited. Before the fix of 8820, and with 0.9.0, the job failed after two readings, with the cause.

**Cause.** The first reading may join answers, since a checksum is known. The second, which must confirm the damage, may not (`trees.checksum`), so it never finishes.
Letting it join would fail the job when only one of two servers has a bad copy. So the wait may be right, but the rereading and the message are not.

## 8953: a hung first block bars a file's sound parts

This is 8822 with the hung place at byte 0. 0.9.0 does it too.

**Cause.** A range that is slow to begin starts `trees.recall`, which waits for the file's first byte, and `trees.open` makes every request for the file wait for that. The origin cannot tell this from a file on tape.

## XRootD and 8839

XRootD 5.9.2 sent neither an ETag nor a date with a range. So a file with no checksum there falls under 8839: behind a proxy that cut each connection after 2 MiB, it was served before the fix of 8820 and is not now.
One break alone only restarts the reading, and a file with an adler32 is continued.
