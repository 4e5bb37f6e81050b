# When is a region back?

## The problem

On [8,008 real slots](where-the-time-goes.md#what-stands-in-the-way-now), the leader gave up the attempts of all 86 pilots of a region 6.5 s after its cut had ended, though all lived (5643). An independent model tester then found three more ways to the same loss
([7402 and 7403](bugs/7402-7403-5643-a-region-was-back-at-its-first-word.md)). In each, the leader took a relay's first word, or a lease after it, for all that the region had to say.

## The rule

A region is back only when its relays have said all that they know. `dispatch/regions.go` has the stages. A relay says in its vouches whether it still owes its ledger, and returns a reading of the leader's clock with that,
so a message from before the cut proves nothing.

| Option | Why it was or was not kept |
|---|---|
| Wait longer after the first word | No time is long enough. A ledger took 100 s over a lossy link, and is refused for as long as the stores are down. |
| One stage: nothing moves until a lease of calls is accounted for | Not built. A region whose only work is its own stock would stand idle for a lease after every cut and election. |
| **Two stages: the stock returns with the ledgers, and silence counts a lease later** | Kept. Only the second ends attempts, so only it needs the lease. |
| Protect a region only while it is heard | Our first form. A region that fell silent again on its way back lost its jobs at once, since its cut was already long. It now gets five leases, as any does. |
| Wait for every relay in the directory | A dead one would delay every return. It gets half a lease. A report that only that relay has can thus be run again, which takes two faults. |
| Wait for as long as a relay is new | One that crashes every half minute would strand dead pilots' jobs. All but ledgers must be said within ten leases. |

The leader also takes back the offers that it made during the cut, as soon as the region is heard. The region's own idle pilots were the first to take them.

One test of ours was wrong, and was replaced before it landed. It ended a cut with a link of 2 kB/s and a queue of 2 s, and expected no job to move. Its logs showed that no relay ever reached the leader, since a matchmaker may be silent for only 1.8 s.
So the cut had not ended. `TestARegionIsNotBackAtItsFirstWord` holds up a relay's news and lets its pulls through, and fails without the fix.

## Why commits and matches waited behind ledgers

Reading the relay showed three causes.

- **Every parked output crossed again each half lease, from each relay,** with two capabilities that the leader never reads. The real night had 1,801 of them and a lease of 2 s. At an estimated 900 bytes each, that is 3 MB/s, on a link of about 2.
- **A carried output could not commit until the round had ended.**
- **Each push slept for half a lease while a ledger crossed,** so three batches got through in that time.

Now a ledger crosses once, compressed, in parts that are logged as they arrive, and new reports share each part with it. Any call renews all that the relay has returned. Verdicts are asked for again in a tenth of the time at most.

These runs had 20,000 simulated pilots, the default lease, and a link of 100 Mb/s, 150 ms and 1% loss. 30% of the pilots left in the cut, and 6,000 new ones came after it. Each row is one run. Ours shared 32 cores with a load of 70 to 160.

| | Parked outputs | Finished jobs run again | Running ones lost | Commits began | New pilots got work |
|---|---|---|---|---|---|
| Before, by the tester | 40,548 | 2,610 | 373 | One in four minutes | 9,000 idle after four minutes |
| The rule, and parts on one connection | 40,524 | **0** | **0** | 750 in the first 15 s | After 120 s |
| On four connections, with a failover in the cut and a relay killed at its end | 23,953 | **0** | **0** | In the first 15 s | Half after 30 to 45 s, and the rest after 120 s |

In the last run the simulated pilots were short of cores, and stored their other 17,000 outputs after the cut. We did not trace why half of the new pilots waited. They started at about the time when those uploads should have ended, which points to the limit on writers.
The changes were not measured one at a time, and the real night has not been run again here.

## What still stands in the way

- A region's requests wait until its ledger has crossed, so that its pilots are not given small tasks that they have run.
- A relay carries 16 outputs at once, which is about 85 small ones a second at 150 ms. The relay that returns an output first gets to carry it, so one relay may get nearly all.
- If that relay dies, another [takes over within a lease](bugs/8840-8841-8842-after-a-cut.md), and must first ask for its verdicts again.
- Parked outputs still need the link. A slow 1% of commits after a cut is mostly their bytes.
