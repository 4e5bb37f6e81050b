# Lending: a cache answers another as an origin would

## The problem

A link idled whenever the files wanted behind it were all at one origin that was sending all it could, though other regions held many of them.
[The planner's entry](planner.md) has what copying from those regions gains. The caches had to do it without giving up P3 or P4, and without
becoming a way to make one region fetch for another.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Read the other region as a job does | It would fetch what it lacks, so one wrong order costs two links. Two regions ordered to copy from each other would wait in a ring. |
| The readers' protocol, with the `held_only` flag that a new owner already used to ask the old one | The smallest change, and the first plan. But that protocol has one request on a connection at a time, and [the window](link-window.md) needs many runs on each. Counting bytes at the sockets, judging stalls and shunning would all have been written again. |
| **Caches serve the origins' protocol, from what they hold** | A lender is one more server in front of the origins, under the same window, cap and rules. The hand-over between owners became the same request, and `held_only` went. |

The price is that a lender decrypts each block and TLS encrypts it again, which is the cost that [sealing](sealed-blocks.md) avoids for readers.
A region lends no more than its link carries, a fortieth of what it serves.

## Details that reading the code turned up

- Opening a file with a hash that disagrees drops the stored copy, since a reader's hash is the catalogue's. A borrower's is only its word, so lending opens files another way.
- A file whose hash the order does not carry is not borrowed. Otherwise a lender's word would be taken, where only an origin's had been.
- A lender that misses is left out for the rest of that order. Asking it again for every run would put a wasted round trip before each.
- The window was sized by the longest round trip to any server ever asked. With two origins that was harmless. With a hundred lenders, one distant or
  slow first reply would have kept a long queue on the link for good, so a server now counts only while it is in use.

## What failed

The test with a frozen lender passed, but took 16 s where one silence costs 3. Runs chose their source before queueing for the link, and the window
shrank while nothing came, so the queue met the same dead lender a few runs at a time. Origins had always had this fault. A run now looks again
when its turn comes, and the test took 6 s (one run each, on a busy machine).

## What we know

On real processes, `stampede` (seed 1, scale 0.12, one run on a saturated machine) copied 32 of the 254 MB that entered regions from other regions, with no violation.
Each region's bytes from origins and lenders, as their logs had them, came to within 1% of the count on its link.
Tests make a lender die, freeze, lose its connections, garble bytes, lose its disk, lie and stall while a crowd reads, and demand that each block is stored once.

## The exact rules in release 0.7

A staging order may name a region that holds the file, which the planner does when the file's origin has an `egress` cap or is slow.
The file's owner here then asks its owner there, and the next two caches in that region's order, before any origin.
Readers of the file use the same source for as long as the order stands.

A cache lends only what it holds. It never fetches or forwards for a borrower, lends only to caches, and cannot be made to drop a copy.
Loans use the origins' protocol over HTTPS, share the link's window, and are proved against the catalogue's hash. A file with no hash yet is not borrowed.

| The lender | Then |
|---|---|
| Lacks a block, or finds it damaged | The rest of the order comes from the next lender, or an origin. |
| Is down, frozen or cut off | The same, at once or after a quarter of a lease (at least 3 s). It is not asked again until it answers a probe. |
| Sends wrong bytes, or only heartbeats | The same, and it is not asked for two leases (at least 24 s). |

Blocks that had already come are kept, so a change of source repeats at most the runs that were in flight.
`tess cache --access-log FILE` gets a JSON line for each run lent to another region, in the origins' format.
