# Leases and bindings on a thin link

## The problem

A model reviewer put an emulated link of 100 Mb/s and 150 ms between a region's relays and the matchmakers, with the default lease. At 0.2% loss one TCP connection carries about 300 kB/s there, and at 1% about 110. Release 0.8 collapsed in three ways, while `tess grid --check` said `ok`.

| Case | Release 0.8, as the reviewer measured it | The loop |
|---|---|---|
| A task lands on 300 idle pilots of 64 cores, at 0.2% loss | 1,000 of 19,200 slots got a job in five minutes | A pull of up to 16 MiB had 23.6 s. A late one was dropped, and built again. |
| One of two relays restarts under 20,000 pilots, at 0.2% | 2,865 running jobs were stopped | Renewals took 400 kB/s on one connection. Each stopped job freed a slot, whose request went ahead of them. |
| Three pilots upload a skim across 50 Mb/s | 2,802 were stopped | Their 72 connections left the relays' two almost nothing. |

Reading the code showed three more loops of the same kind.

- HTTP/2 closed a connection when one ping went unanswered for 1.2 s, though data kept arriving and the answer was only queued behind it. A test with one hitch of 0.7 s lost its connection after 393 kB.
- Every failed pull had the relay push all its requests again, which is 7 MB for 20,000 pilots.
- The relay's queue kept each request that it had released, and the leader's kept each answer. Both grew without bound, and served the oldest news first.

## Transfers

| Option | Outcome |
|---|---|
| Longer deadlines, or smaller fixed batches | Not built. Some link is always slower, and a small batch caps a fast one. |
| Batches that adapt, under the fixed deadline | The reviewer's trial, for pulls. It started all slots within 120 s at 0.2%. It cannot help what is not divisible: a directory, a list of stock, a cache's orders, or one binding with 10,000 inputs. |
| Give up only when nothing moves | Alone, it would let one pull take minutes, and a broken connection cost all of it. |
| **Both, in the one transport to the matchmakers** | Kept (`dial/patience.go`). |
| Compress bindings | Not built. It would put users' text and secret capabilities in one compressed stream, and cost the leader CPU. |
| **Several connections for each relay** | Kept. Loss slows each connection apart, and the burst is some 30 MB. A relay has three for work, one for renewals and stock, and one for leases. |

A sender cannot see how much of a request is still in buffers, its own or a proxy's. So a request is allowed a second for each 16 kB, beyond the patience. The price is that a large call to a leader that is stuck, and still answers pings, is given up later.

A pull now names the last answer that came on its connection. If the leader had sent another, it answers only those pilots again. A flag for "the last one failed" came first, and was wrong: the transport itself repeats a call through another member, and the relay never hears of that.

| Call | Now |
|---|---|
| Pushes, pulls, tickets, returned sightings, vouches | Sized by the link, and given up only when nothing moves |
| The list of stock, caches' reports and orders, directories, a pilot's entry, tombstones, questions about ended jobs and surplus copies | Given up only when nothing moves. Orders have their own connection. A broken connection still costs the whole message. |
| A relay's reads of stocked software | Unchanged. They have two leases, but the caches keep each block, so a repeat goes on from there. |
| A cache's question to its relays while no leader answers | Unchanged. It stays in the region, and if it fails the cache only evicts less. |

## Leases

| Option | Outcome |
|---|---|
| Smaller renewals | Not built. It moves the edge by a factor. |
| The relay lists every pilot that has called, each second | The reviewer's trial, which stopped no job in these cases. But the leader would look up each pilot twice as often, and the list itself can be late. |
| **It lists only calls that no push has got through, and confirms that the list is complete** | Kept. A sound grid sends almost nothing, and late lists stop the leases' clock. The rules are in `dispatch/leases.go`. |

In `TestOnlyAPilotThatHasNotCalledLosesItsLease`, taking out the lists fails the case in which pushes are held up. Taking out the stopped clock fails the one in which the lists are too.
The stopped clock has a price: for half a lease after a relay dies, dead pilots of its region are found later.

A vouch does not revive an expired pilot, since its last request may be from before a cut, and say nothing of the handouts that fill it. It only keeps its jobs from being offered.

A pilot has its own relay, by a hash, and goes back to it once it has been settled elsewhere for two to four leases and that relay takes a connection. Having relays send pilots away by their counts was not built: it needs relays to know each other's load.

## Uploads

Vouching alone kept every lease through the skim. But bindings and reports need their share too, so an upload now pauses its lanes, down to one, while the kernel sees over 25 ms of queue on the path.

| Pacing | 300 MB across an empty 150 ms path, MB/s, on a busy machine | The same runs without pacing |
|---|---|---|
| At the first sign of a queue | 76, 61, 97 | 89, 95, 92 |
| **Once the queue has stood for 2 s** | 108, 114, 102 | 119, 86, 112 |

While three pilots sent six outputs of 80 MB across 50 Mb/s, one other connection got 164 kB/s without pacing and 375 with it, in one run each. The link carried 2% less. An equal share beside three lanes would be about 1,500; I did not find why it gets less.
In the skim itself pacing changed neither leases nor commits.

## Results

Each is one run, with simulated pilots unless it says otherwise.

| Case | Loss | Result |
|---|---|---|
| Burst | 0.2% | All 19,200 within 40 s |
| Burst | 1% | All within 60 s, and within 100 s on a later build and a busier machine, at 600 to 900 kB/s |
| Burst on 12 real pilots, with 250 inputs a job | 1% | All 384 within 80 s |
| The same with relays and pilots of release 0.8 | 0.2% | All 384 within 80 s, where a leader of 0.8 started none |
| Restart | 0.2% and 1% | No lease ran out, and 24 jobs a second committed throughout |
| Skim | None | No lease ran out |

The simulated pilots have their own loop, and do not go back to a relay. Only a test with one real pilot shows that.

On a fast link it costs nothing that a busy machine could show. `tessbench control` with 20,000 pilots committed 14,400 and 17,300 jobs a second before, and 16,200 and 21,000 after, in alternate runs.

## The check

It fails while a job has been bound for a lease, and a pilot that has called since has not listed it. At 1% loss that first gave a false alarm for 358 jobs: they had arrived, and the word of it waited 70 s among the renewals. Such a request now goes ahead of those.

It also fails when pilots that lost jobs for silence call again. In a large region some machine is always waking from a pause, so that takes one pilot in a thousand within two leases. A healed cut can fail it for two leases too.

## What is left

- The leader goes on binding to a region whose answers are minutes behind, though those jobs could run elsewhere.
- At 1% loss, 20,000 pilots' figures of usage are about a minute old.
- Pacing sees no queue through a proxy, or on a link that drops without queuing. Downloads and deliveries are not paced.
- Revoking any token still has every relay fetch its whole stock again, though now behind nothing that matters.
