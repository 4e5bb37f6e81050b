# The deep check did not read the stores' copy of the log

**Found by** an independent model tester of the matchmakers.

**How it showed.** The log rotted on three stores in turn. `--deep` passed after each, and `restore` then failed.

**Cause.** A check had the stores read only their objects, and asked only that two stores have the log.

**Fix.** A store reads its log too, past the page cache. If that is damaged it drops it, says so, and hangs up on the leader, which sends it again. The check waits until all three keepers have it.

**Test.** `TestTheDeepCheckPassesOnlyOnceARottenLogIsReplaced`.

**Cost.** A deep check, and any check of a small store, reads the state and the entries once. Not measured.
