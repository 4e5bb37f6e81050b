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

## The exact rules in release 0.7

Each file has one owner among a region's caches, by rendezvous hashing weighted by size. Only the owner fetches it from outside.
Any other cache that is asked reads from the owner and keeps a copy, so a reader may ask whichever cache it can reach.
Caches probe each other every second or less and exchange their lists of members, of which the newer wins. None of this needs the matchmakers.

| When | Then |
|---|---|
| The owner refuses connections for a quarter of a lease (at least 1 s) | The next cache in the file's order takes over. Until then readers wait, so a restart costs no fetch. |
| The owner is silent for a lease (at least 6 s, and longer if it has lately been slow) | The same. Overload alone causes no takeover. |
| All the owner's disks have failed | It fails its probes, stops reporting, and is taken over until one is back. |
| It cannot connect to an origin or store within 1.5 s | It connects through another of the region's caches too, and stays the owner. TLS still ends at the server. `tess grid --check` names it until the direct way is back. |
| It is far slower than the others | It is taken over until it has recovered. |
| For about a lease it cannot reach a source that it needs, nor any other cache | It serves what it holds or can fetch, and sends on a reader that gets no block for a quarter of a lease (at least 3 s). The leader gives its files to another cache, if it hears one. It stays if it is the region's only cache, or those that still call it miss that source too. |
| A cache joins or returns | Before going outside, an owner asks the next two caches, and any that are draining, to lend what they hold. One that sends no block for three quarters of a lease (at least 3 s) is passed over. Runs that those still have queued for the link go to the owner instead. |
| About 64 readers ask for 512 MiB of one file within 5 s | The owner refers them to all the region's caches for a minute. |
| A cache refuses the token, as one whose clock is ahead may | The reader asks the others. The read fails if none serves it. |
| An origin is down, silent, stalled or slow | The next origin is asked, for the rest of the run. With none left, readers wait. |
| An origin takes over a second to fail | It is asked last for eight times as long as that took, and for that file for a hundred times. |
| Every cache of the region fails a reader for five leases (at least 20 s) | The read fails. Its job runs again wherever there are caches, at no cost in tries. |
| Every origin lacks the file, or sends wrong bytes for a quarter of a lease | The read fails, with each origin's reason. |

So an origin sends a block to a region once, plus once for each change of owner, broken transfer, and damaged, evicted or unstored copy.
Caches that cannot reach each other each act as the owner. A reader doubles its patience after each silence, up to a minute,
and always resumes at the byte it had reached.

Servers and readers of release 0.6 know only blocks of 64 KiB, and are answered in those. For ten minutes after such an origin or store has refused a smaller one,
a cache fetches whole 64 KiB, so that none is sent twice. What an earlier release stored is served where it lies.
