# 8701: a crowd at a full cache waited for itself

**Found by** a model, with `tessbench cache limits`. 6,000 pilots read scattered ranges of five times what the cache held. After a minute, 63% of the reads had not ended, the link was idle, and the cache had spent 98 s of processor time.

**Cause.** An open file was not evicted, and a reader that waited for room kept its file open. So every file was held by a reader that waited for the others, for five leases. Each of them also looked again every few hundredths of a second, and that reprieved whatever had been condemned.

**Fix.** A reader that has been refused room protects nothing until it gets some, and its looks are no reprieve. They grow rarer. Room is asked of the leader for all such readers at once. Pins count as before.

A first attempt let a reader yield only while it slept, and changed nothing: of a file's hundred readers, one was always awake.

**Test.** `TestACrowdOnMoreThanTheCacheHoldsDoesNotWaitForItself`. The same load now ends in 9 s.

**Cost.** A waiting reader's own later blocks may be evicted and fetched again, unless its job has pinned them.
