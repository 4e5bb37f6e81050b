# Any recall from tape turned a stalled link into a warning

**Found by** a model's review of the release.

**How it showed.** While an origin recalled any file, the check passed though no job got its inputs for another reason.

**Cause.** The dispatcher put every wait for inputs down to the recall.

**Fix.** It does not while some wanted file has stalled that no cache has reported as held up by its archive.

**Test.** `TestARecallOfOtherFilesExcusesNoStall` and `TestOnlyAFileThatIsNotOnTapeCountsAsStalled`.

**Cost.** One look at the stalled transfers in each sweep. Not measured.
