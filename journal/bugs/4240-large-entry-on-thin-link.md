# One large submission stopped a grid whose stores had thin links

**Found by** a model developer, while running the case of [2391](2391-state-starts-again.md).

**How it showed.** With links of 200 kbit/s to all stores, a task of 250 kB was not confirmed in 90 s, and nothing after it could be.

**Cause.** Only a whole frame of HTTP/2 counts as a sign of life, and Go's may have 1 MiB. The connection was given up as silent halfway through the entry, each time.

**Fix.** Servers and clients take frames of at most 16 KiB. The same task was then confirmed in 24 s. A run of entries must still arrive within a lease.

**Test.** `TestALargeMessageShowsLifeLongBeforeItsEnd`.

**Cost.** Large calls between servers take more frames. Blocks and outputs do not go by HTTP/2. Not measured.
