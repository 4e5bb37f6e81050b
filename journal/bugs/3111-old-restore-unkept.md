# After a restore by release 0.6, the stores kept an abandoned log

**Found by** an independent model tester of backups and restores.

**How it showed.** The grid confirmed work and passed its check, but the stores kept the earlier history. The next restore preferred that, and a committed task was gone.

**Cause.** Such a group has no record that the grid keeps a log, and half the time the stores take it for an older group. Their objections were ignored until that record was made, which it never was.

**Fix.** An objection binds as the record does. The grid confirms nothing, and says to restore again with this release. Taking an epoch above the stores' was rejected: it would overwrite a log that a proper restore can still use.

**Test.** `TestAGroupThatKnowsOfNoLogStopsWhenAStoreHoldsOneAgainstIt`.

**Cost.** Such a restore may have to be repeated.
