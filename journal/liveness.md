# One detector of silence, and one list of failed servers

Five places each decided that a peer had gone silent, and they disagreed on the hard case: a process that was itself frozen wakes to find every deadline passed. Two counted ticks, one
retried a quarter of its deadline, and two blamed the peer.

| Option | Outcome |
|---|---|
| A timer that is reset at each sign of life | Exact, but blames the peer after a freeze, and costs a timer operation for each read. |
| Timestamps, checked when a timer fires | The same fault, unless the last stretch is measured afresh. |
| **Count looks that find no sign** | A sign of life is one atomic store. A freeze is one look. Silence is found up to a sixth late. |

A limit may also be excused by another counter, which is how "the server answers others" and "this connection carries other runs" are said.

The two lists of failed servers differed in when they probed: one in the background for ten minutes, the other only when asked for an order. Probing when asked was kept, since
250,000 pilots that each probe a dead store every second would greet its return with a flood. Caches, which are few and should notice an origin's return while idle, ask on a timer.
A pilot's reads and saves now share one list, so a cache that failed either is tried last by both.

Of two BLAKE3 modules, only one exposes the tree that proofs need. It was also the faster, on one busy core with AVX-512: 5.3 against 3.2 GB/s at 32 KiB, 4.6 against 3.1 at 1 MiB,
and 5 to 25% slower at 4 KiB and 200 bytes, which is under 0.2 µs.
