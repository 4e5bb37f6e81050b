# 6207: copies were dropped on the word of stores that ran under their mounts

**Found by** an independent model reviewer, and shown by a model tester.

**How it showed.** Two stores started with no disks, from old folders under their mounts, and could not call the leader, which would have refused them. They read their old copies for the other stores, which then dropped theirs. 10 of 60 outputs were on no mounted disk.

**Cause.** A store serves before the leader has judged its folder. Only the check of a commit's receipts left such stores out.

**Fix.** A store vouches for no copy until a leader has admitted its process. That covers both a surplus copy and the bytes of a damaged one, with no change to the protocol. Having the leader judge each keeper's folder would have covered only the first.
The leader now also asks the stores in one way, which leaves out those under a mount, for the check, the audit and a removal as for a commit.

**Test.** `store.TestAStoreVouchesForNothingUntilALeaderHasAdmittedIt`.

**Cost.** A store that restarts while there is no leader lets no bad copy's bytes be freed until there is one. Other stores still count its copies when they decide what to repair, while the check fails.
