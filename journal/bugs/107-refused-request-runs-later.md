# 107: a refused `rm` ran later

**Found by** an independent model tester of recorded histories.

**How it showed.** A keyed `rm` waited in a frozen follower. Its repeat was refused, since the task had not ended. The follower thawed after the commit, and the outputs were removed.

**Cause.** Only a success was recorded under a key.

**Fix.** One interceptor logs the final refusal of every keyed request, and gives it to any later copy. Copies take turns, a turn is tied to one leadership, and it lasts until its proposals are settled even if the caller has gone. The client marks each call of `submit` and `merge`, so a person can use a `--key` again after mending the cause.

**Test.** `userapi.TestALateCopyOfARefusedRequestIsRefused`, `TestARefusedSubmissionMayBeMadeAgainUnderItsKey`, `queue.TestEachUserKeepsTheirNewestRefusals`.

**Cost.** A gated command, queue format 3, and a log write for each refusal. Each user's last 2,000 are kept. Admins' requests have no key, so a late `unban` or `drain` can still undo its opposite: that is bug 1090.
