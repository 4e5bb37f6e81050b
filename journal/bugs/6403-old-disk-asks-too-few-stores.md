# An old disk asked too few stores

**Found by** an independent model tester.

**How it showed.** A matchmaker's disk from before a fourth store was added heard two of the three that it knew. The other member took that testimony, and a leader was elected without a task that the first and fourth stores had confirmed. The grid stayed stopped.

**Cause.** A member testified by its own list of stores, however far the stores showed the log to be past it.

**Fix.** A member testifies only if its own log reaches the stores' furthest entry, and then for each list of stores that its unapplied entries give.

**Tests.** `TestAMemberTestifiesOnlyForWhatItsOwnLogNames`, and the model.

**Cost.** None that we know of: the member that has the entry testifies for the others.
