# A rotten copy was believed if its mirror was down at first

**Found by** an independent model tester of the caches.

**How it showed.** A list was added and first read while the sound mirror was down. Jobs committed from the rotten copy, also after the mirror was back, and the check passed.

**Cause.** An origin that has never been seen with a path has no say in its hash, and was never asked later.

**First fix.** Only in part. The leader now has such an origin hash its copy once it answers, and `tess grid --check` names a file whose copies differ. Jobs still read the first.
Waiting for every silent origin was rejected: this one cannot be told from an unrelated origin that is down, for which jobs must not wait ([1467](1467-list-waits-for-a-stranger.md)).

**Test.** `TestAMirrorThatWasDrainedAtFirstIsComparedWhenItIsBack`.

**Cost.** An origin that joins reads each file with no checksum that jobs have read, unless it has `--hash-ahead=false`.

**Second fix.** Once the leader has found that the copies differ, `get`, `logs`, the page and deliveries refuse every result that comes from the file, through any chain, until the late copy is mended or its origin drained. If the late copy is the rotten one, that holds up sound results meanwhile.
Left: a result that is fetched before the mirror has been compared, which a new leader does again.

**Third fix,** which ends it. Waiting is the lesser fault after all. If not every origin said, when the list was added, whether it has a file, its first read waits for each that is silent and not drained.
`TestAMirrorThatHasBeenDownSinceAListWasAddedHasItsSay` shows it. Two tests had demanded the read without waiting. One now drains the silent origin, and the other adds its list while that is up.

The cost is that [1467](1467-list-waits-for-a-stranger.md) now also holds up files that have never been read. A list too long for the origins to look through in 10 s waits in the same way, for any origin that is down at a file's first read.
