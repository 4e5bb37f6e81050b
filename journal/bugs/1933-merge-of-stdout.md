# 1933: a merge of `stdout` was accepted, and always failed

**Found by** an independent model tester of the clients.

**How it showed.** Each job failed, since no output may have that name.

**Cause.** Only the pilot had the rule.

**Fix.** It is refused at once, with the way to join logs.

**Test.** `split.TestALogIsNotMerged`. `TestPhysicistsCommands` used such a merge as one that never starts, and now merges a file.

**Cost.** None.
