# Ownership: readers may go anywhere, and caches decide who fetches

## The problem

Only a file's owner may fetch it, yet owners die, freeze and change, readers have stale directories, and one file may have more readers than its owner can serve.
Other caches go around their own merging of misses in just these cases.

## Options

| Option | Outcome |
|---|---|
| The reader decides that the owner is gone, and the next cache fetches | Not built. One reader with a broken path would cause a second fetch. |
| The matchmaker names the owner | Not built. Takeover must work through a control outage. |
| **A cache that is not the owner reads from it, until it finds it gone itself** | One rule covers a stale directory, a broken path, a takeover and the spreading of a hot file. |

Forwarding could deadlock when two caches each take the other for the owner. So a cache serves another only if their lists of members give the same owners; otherwise they
exchange lists, and the newer wins. Under one list requests only go up the file's order, and a change of list cancels those in flight.

A cache waits out trouble at the origins itself and sends heartbeats. Passing the error on would send readers to the next cache, and fill it with second copies.

## What failed

The first version took over after two probes had each gone unanswered for a quarter of a lease, and readers left a cache after one such silence. With a 2 s lease that was half a second.
A night of 250 slots, confined to 2 cores of a machine that was busy besides, logged 379 takeovers in 213 s with no cache dead, each costing handshakes and fetches.

Now a refused connection is evidence of death and silence is not: two silent probes of at least 3 s each are needed, and longer if the peer has lately been slow.
Readers double their patience after each silence. The same night (e323e65) then logged 2 takeovers in 167 s. It committed only 19 of 1,889 jobs in that time, so the caches were only one cause.
With other changes that made pilots and saves cheaper, it finished in 250 s against a bound of 72 s, with 1.003 origin bytes for each distinct one. These were single runs under an uneven outside load. The price is that a frozen owner is replaced after 6 s, however short the lease.
