# 6103: an origin decided by itself that a file had no other copy

**Found by** an independent model tester.

**How it showed.** An origin was cut off from the matchmakers while a mirror joined and a dataset was added. It gave a file its hash without comparing copies, a job committed the damaged bytes, and nothing ever said that the copies differed.

**Cause.** The origin judged by its own directory, and the leader took its hash unchecked. A mirror that listed the file while it was being read was passed over in the same way, with no fault at all.

**Fix.** The origin sends the other origins' answers with the hash. The leader refuses it if one that it awaits is missing, and logs every other that had no say, so that the background comparison and a drain ask it. `dataset add`, which also gives hashes, logs a draining origin that did not list the file. An origin takes its copy for the only one only on a fresh directory. See [the decision](../who-has-a-say.md).

**Test.** `datasets.TestAnOriginThatListsAFileDuringItsFirstReadHasItsSay` and `TestADrainComparesAFileThatGotItsHashFromAnAdditionWithoutItsOrigin`. The fresh directory has no test.

**Cost.** A file whose hash is refused is read again. What an origin of 0.9 first reads during the upgrade is compared once more at its mirrors.
