# A second restore silenced the warning about a revived key

**Found by** an independent model tester of the fixes; the first fix of 1403 was incomplete.

**How it showed.** After a second restore, or one of a backup taken after the first, a retired key's tokens worked and the check said ok.

**Cause.** The first restore only noted the retirement, and the servers' directories then listed the revived key.

**Fix.** That of 1403. The key is really retired again, so later directories and backups lack it.

**Test.** `TestAKeyStaysRetiredThroughRestoresOfAnEarlierBackup`.

**Cost.** None of its own.
