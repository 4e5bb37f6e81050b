# 8700: a cache's readers took all its open files, and it served nobody

**Found by** a model, with `tessbench cache limits`. With four times as many pilots as open files, 97% of the reads had not ended after a minute. Under a limit of 20,000, 16,000 pilots were enough to reach it.

**Cause.** Each reader held its socket and a segment, and each run that waited for the link held a segment too. Once none was left, the cache could neither store nor read a block. Pilots keep their connections, so none came free.

**Fix.** Every server's callers get at most seven eighths of its limit (`platform/door`). A new one takes the seat of the one that has been idle for longest, or waits in the kernel's queue. Other servers' connections are never closed for that, so a matchmaker closes none ([8825](8825-full-matchmaker-closed-other-servers-connections.md)).
A disk keeps at most 64 segments open that are not in use.

**Tests.** `TestReadersAndRunsThatWaitHoldFewOpenFiles`, and those of `platform/door`. The [figures](../limits-cache.md) are from the benchmark.

**Cost.** Beyond the limit, a read may cost a handshake. In a crowd, it costs an `open`. A server whose callers are never idle, such as a relay, seats an eighth fewer than its limit.
