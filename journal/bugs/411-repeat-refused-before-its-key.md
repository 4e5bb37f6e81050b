# A repeat was refused before its key was looked at

**Found by** an independent model tester of request histories.

**How it showed.** A keyed `submit` or `merge` exited 1 when repeated over the quota, after `rm` of the task before it, or after `retry --send` of
the source.

**Cause.** The client stores files and reads other tasks first. The digest of a merge or a retry also covered the source task's files.

**Fix.** After a refusal the client asks `Tasks/Recall`, which needs no uploads. A merge or retry that sends files carries an `intent`, a digest of
only what was typed and sent, which is kept with its key. The matchmaker answers a repeat whose upload is gone, and with its first warnings. Open: a
merge or retry with files that was accepted before every matchmaker was upgraded has no intent, so its repeat can still be refused.

**Test.** `TestAKeyGivesItsFirstAnswerWhateverHasHappened`.

**Cost.** A new call, and a gated field. A merge or retry with files and a key of the caller's reads them twice, as does a refused keyed submission.
Not measured.
