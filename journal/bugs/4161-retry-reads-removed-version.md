# 4161: A retry read a withdrawn dataset through a removed version

**Found by** an independent model tester of the fixes.

**How it showed.** `retry --send` printed a file of a version that had been removed before `share --without`.

**Cause.** A share changes only the versions that remain, and the retry was judged by the removed one's readers.

**Fix.** Others than its owners must also be readers of the newest restricted version that remains.

**Test.** `TestARemovedVersionIsWithdrawnWithTheOthers`

**Cost.** Once every version is removed, only the owners can retry tasks over it.
