# 8491 to 8496: a drain did not record who took a file over, nor ask who had it

**Found by** an independent model tester, in a check of [who has a say](../who-has-a-say.md). Release 0.9.0 has all but 8496.

**How they showed.** After an archive's move, the catalogue had seen the files only at the origin that was removed. So the origin that took them over was not expected to have them:

- 8492: it had no say in an unread file's first read while its disk was away, so a damaged mirror decided the hash.
- 8493: while its disk was away, jobs failed at once.
- 8494: an earlier `forget` for it still stood, so it could be removed with the only copy while its disk was away.
- 8495: a `forget` at any other origin ended the guard against short datasets.
- 8496: an unread file that had moved held up the drain of an origin that never had it.

In 8491, a leaver that the entry did not name was never compared, and went with the only sound copy when the first had rotted.

**Cause.** The catalogue learnt where a file is only when it was added or first read, and operators copy archives at other times.

**Fix.** [tess asks when an origin leaves, and logs the answer](../takers.md). A `forget` gives a file up for all only if it was for an origin that had had it.

**Tests.** `datasets.TestALeaverWhoseCopyCameLaterIsComparedToo`, `TestATakerWhoseDiskIsAwayStillHasItsSay`, `TestJobsWaitForATakersDisk`, `TestTakingAFileOverEndsAnEarlierForget`,
`TestAStrangersForgetAllowsNoShortDataset`, `TestAnUnreadFileThatHasMovedHoldsUpNoStranger` and `TestAnOriginThatOutlivesAnotherTakesItsFilesOver`.

**Cost.** A new logged command, a look at the leaver for the files that it is not known to have, and a paced pass over the datasets by each leader.
