# A task's removal took the keys of its actions

**Found by** an independent model tester of the core.

**How it showed.** A repeated keyed `cancel`, `hold`, `release` or `retry` got 404 after `rm`.

**Cause.** `removeTask` deleted those keys, and a retry looked for its task before its key.

**Fix.** A removal with the gated `Control.lasting` keeps them. A retry of a task that is gone looks up its key.

**Test.** `TestAKeyGivesItsFirstAnswerWhateverHasHappened`, `TestARetryOfARemovedTaskGivesItsFirstAnswer`.

**Cost.** About 30 bytes for each action stay for good.
