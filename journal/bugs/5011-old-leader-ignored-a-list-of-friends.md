# 5011: a leader of 0.8 ignored `--friend-list`

**Found by** an independent model tester, before the release, who asked what had replaced a deleted test.

**How it showed.** A client of 0.9 sent `--friend-list`, `--seeds-per-file` and `--no-job-number` to a grid of 0.8, which accepted each. That leader pairs friends by name whatever the list says, and a later pilot would take the pair as vouched for.

**Cause.** A new leader refuses these until all matchmakers know them, but an old one does not see them. The client's guard against that, for 0.6, had been deleted together with its tests.

**Fix.** The call by which a client already learns the grid's age now says whether every matchmaker is upgraded. That stays true, so no change of leader can come between the answer and the task. The client and the leader share `TaskSpec.Past08`, where each new option belongs.

A program that builds its own requests must look at `PathKey.upgraded` itself. The Python package runs the command, so it is covered.

**Test.** `e2e.TestRelease08IsGivenNoWorkThatItWouldMisread`.
