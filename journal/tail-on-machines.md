# The tail, the time of a match and a long cut, on many machines

## The questions, written before the runs

1. **Why did a typical match take 0.26 and 1.16 s on real machines, and the slowest 1% take 25 s?** One machine shows 0.03 s, so only separate machines can tell.
   Our guess is the measure. It takes a program's end from the pilot's clock and the next binding from the leader's. If the leader's clock is behind, the binding that filled the slot seems to come too early, and a later one is timed.
   The nights with the slowest matches also had the quickest commits, which fits. A night of 1,000 slots on 28 machines answers this, if each machine's clock is measured.
2. **How long is the tail of a real night of 8,008 slots, once the leader no longer gives up living attempts after a cut?** The machines' own pauses are recorded this time, since a lease of 2 s cannot tell them from a bug.
   That needs about 110 machines with 550 cores, as [before](where-the-time-goes.md#the-rig).
3. **Do the three failures hold through a long cut, with the default lease of 60 s?** Every earlier night on separate machines had a lease of 2 or 3 s, and a proxy's cut on one machine never runs the kernel's timeouts. About 20 machines answer it.
4. **What does the final planner take at the full size, in the model?** One such night takes over two hours on a machine that other work shares. Two quiet machines of 32 GB each run one seed.

## The rig

It is [the earlier one](where-the-time-goes.md#the-rig), with caches behind cards. Traffic went through tunnels, and the machines' speeds differ by up to two times. Each night ran once.
[`clocks.py`](lossy-machines/clocks.py) measured each machine's clock against the users', and in the large night kept it within a millisecond. A share now records each time that its machine stood still for over 0.25 s.
The pilots' machines joined only once the caches were warm, and left when the night had ended.

## 1. Slow matches were mostly clocks

The night was `real-night 77110 --scale 1 --regions 4 --length 2 --data 0.15 --quick-content` on `b937461d`. It passed the checker. The machines' clocks were up to 69 ms apart, and drifted by up to 50 ms in 25 minutes.
We corrected each machine's times by its measured lead, and then moved the pilots' clocks on purpose. The last column does that to the large night below.

| Pilots' clocks are ahead of the leader's by | Typical match, and slowest 1%: 1,000 slots | 8,008 slots |
|---|---|---|
| Nothing | 0.052 s, 10 s | **0.015 s, 1.1 s** |
| 10 ms | 0.046 s, 12 s | 0.016 s, 21 s |
| 20 ms | 0.24 s, 18 s | 1.1 s, 31 s |
| 60 ms | 1.2 s, 25 s | 2.3 s, 33 s |

So 20 to 60 ms give the very figures that we had taken for a slow leader. We have no record of the clocks in those nights, so this is a sufficient cause and not a proven one.
The first column's 10 s is itself such an error, of a few milliseconds: with the pilots' clocks left behind, as they were, it is 4.3 s. **The aims of 0.05 s and 2 s are met,** by a right measure and one fix.

That fix is [8750](bugs/8750-last-look-held-the-slot.md). One in ten of a streaming task's first attempts held its slot for 2 s. In the large night, such attempts' slots were filled as soon as any other's: 0.045 s for the slowest 10%, against 0.047.
What is left is in the small regions, whose calls share a full link of 17 Mb/s. Their slowest 1% take 1.6 to 1.8 s, and the large regions' 0.4 to 0.7.

The measure still needs clocks that agree to within a round trip, and the manual now says so. We did not make it proof against them: that needs a time of the pilot's own for each binding, which nothing records.

## 2. The real night has no tail

This is seed 77102, the folder that [took 1.73](where-the-time-goes.md#seed-77102-on-d9746009), on `98a709e5` and 111 machines with 560 cores. Its table is in [where the time goes](where-the-time-goes.md#8008-real-slots-on-98a709e5).

| One run each | `d9746009` | `98a709e5` |
|---|---|---|
| Finish | 1.73 | **1.43** |
| The links' end | 1.37 | **1.43** |
| From that to the night's end, where the aim is 0.06 | 0.36 | **0.00** |
| The model of that build: its links, and its finish | 1.33, 1.54 | 1.36, 1.41 |
| Attempts that were given up for silence just after the cut, while their pilots lived | 319 | 1 |
| Those on other living pilots | About 1,750 | 0 |
| Machines that stood still | Not recorded | Two, for 0.3 and 0.5 s |
| The share of time that a pilots' machine waited for its host: median, and worst | Over 15%, 61% | 4%, 19% |
| Commits of outputs made during the cut, after it: half, and 90% | 62 s, 109 s | 24 s, 53 s |
| The checker | Passed | **Failed, for one job under P6** |

**Not all of that gain is ours.** The fifth row is [the region's return](region-return.md). The sixth is most likely the machines, which were much quieter, and one of those pauses had set the old finish. The links also ended later, which hides a tail of up to 0.06.

All 78,228 outputs were fetched and right, and P1 to P5 held. The job that broke P6 had been started by a relay during the cut, and had done 138 s of steps.
Six seconds after the cut, the leader refused that attempt and bound two pieces of the job elsewhere. It stopped the first piece for the better save 10.1 s after the cut, where 10 are allowed. The second piece ran 60 s of steps again.
That is known issue 5320, a running handout that is refused beside pieces, and it is still open. Merges also ran some pieces again, in 33 attempts, whose outputs were lost or out of reach.

## 3. The three failures hold through a long cut

```sh
tessbench generate ordeal 56501 o --divisible 0.7 --scale 2 --regions 4 --length 6 --data 0.15
tessbench generate deep-queue 56502 d --divisible 0.7 --regions 4 --length 2 --data 0.15
python3 three.py o d && python3 long.py o
```

[`long.py`](lossy-machines/long.py) gives the night the real lease of 60 s, notice of 30 s and save interval of five minutes. It ran on `11c867e5` and 26 machines, with 2,002 slots and 400,000 more jobs queued.
Links of 7.2 Mb/s had round trips of 30 to 150 ms, and lost 0.2 to 1% of packets of 1,500 bytes.
The region that joins, with 40% of the slots, was cut off for six minutes. Both reclaim waves and the leader's death fell in the cut, and both of the region's relays were killed as it ended.

**It passed the checker,** with no warning but the one that every real partition gives. All 14,307 outputs were right, the 96 broken programs failed, and the 400,000 stayed queued. It took 1.53 times its bound, and the links 1.31.

- No attempt on a living pilot was given up for silence. Seven bindings that the cut had swallowed were started again.
- What had finished behind the cut committed within 16 s of its end.
- Seven merges elsewhere gave up 32 finished pieces, all within 11 s of the cut's end. Those probably lay behind the cut, so a little more patience would have kept them. We did not trace that.
- The last job lost its pilot twice, to the scenario's kills.

**It does not show much about relays' own starts.** They made none, probably since the region had been online for under three minutes and was already running all that it had data for. Jobs lasted two minutes on average, so few reached a save.
The relays were killed, and did not lose power. The build has the first part of the region's return, and not the later changes to adoption.
