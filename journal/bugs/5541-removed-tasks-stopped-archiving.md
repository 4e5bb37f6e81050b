# After going back to a backup, no task was archived again

**Found by** reading, and confirmed on a real grid. It was never released.

**Cause.** `restore --backup-only` brings back tasks that were removed since, and the stores refuse any object under their names. That error ended the whole round, and such tasks come first in every round. So the state grew as if nothing were archived.

**Fix.** That refusal concerns one task, which stays in the state until it is removed again.

**Test.** `TestTasksThatWereRemovedBeforeARestoreKeepNoOtherInTheState`.
