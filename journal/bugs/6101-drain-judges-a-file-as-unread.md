# 6101 and 6002: a drain's verdict on an unread file outlived its first read

**Found by** an independent model tester, from a test that failed now and then.

**How it showed.** A job read a damaged copy while the origin with the sound one was draining and could not answer. The copy was then mended. The check passed, the sound origin was removed, and `tess get` gave the wrong bytes.

**Cause.** The search had read the entry before it had a hash, so it never asked whether the leaver agreed with that hash. It stored its verdict under the file's id alone, and every later search inherited it.

**Fix.** A verdict is stored under its grounds: the id, the hash and the leavers that had no say. And a search does not pass if, since it began, one of its leavers has been left out of a first read or found to differ. The next search then compares only the files whose grounds have changed. See [the decision](../who-has-a-say.md).

**Test.** `datasets.TestADrainJudgesAgainAFileThatIsFirstReadDuringItsSearch`. `TestADrainIsNotSatisfiedByALaterCopyOfAFileThatWasRead`, which had shown it by chance, is unchanged.

**Cost.** A file that is first read during a drain is read once more at the origins that stay. While first reads keep going without a leaver, its drain stays at "still looking".
