# 4350: a front end's empty answers made a folder an empty file

**Found by** an independent model tester of the clients and connectors.

**How it showed.** While a proxy answered everything with an empty 200, `dataset add` took a folder for one empty file, and a task over it committed 0 events.

**Cause.** That of [4346](4346-empty-answer-fails-job.md).

**Fix.** The same.

**Test.** `TestAPageIsNotTakenForAFile`.

**Cost.** None.
