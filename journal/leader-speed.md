# What a commit costs the leader (6011)

## The problem

With a million pilots, release 0.9 committed 13,600 jobs a second, and 0.8.0 18,900. The aim is 25,000. We had put the loss down to [the stricter rule for the log](log-rule.md). **The aim is still missed.**

## What the profiles showed

`TESS_PROFILE=1 tessbench control --regions 3 --relays 1 --connections 300`, with 60,000 to 250,000 pilots. The machine was shared, at a load of 50 to 200 on 32 cores, so rates say little, and even processor time varied by a third.
The log's rule adds a round trip to each answer, but sealing and sending entries is a small part of the work. The leader did more for each commit, mostly for the proofs that tokens have had since 0.9.

| For each commit, with 150,000 pilots | 0.8.0, in a quieter minute | After 0.9 |
|---|---|---|
| The one loop | 27 µs | 47 and 52 µs |
| Applying commands, which is serial too | 21 µs | 24 and 28 µs |
| Building its binding | 36 µs | 101 µs, of which 37 to sign it |
| Hearing pilots' requests | 15 µs | 43 µs |
| Garbage | 26 kB | 38 and 45 kB |

If applying has not changed between the two, the machine was about a quarter slower for the second column.

## The roofline

The loop is the bound: 25,000 commits a second leave it 40 µs for each, less what it spends whatever the rate. A million pilots renew 57,000 times a second, and those, the leases and the planner's sweep take about two fifths of it, by scaling these profiles.
So a commit may take about 24 µs, and takes 35 to 45 on this busy machine. No function has a tenth of that by itself.

| Part of the loop, with 250,000 pilots | Share |
|---|---|
| Reconciling pilots: reports, answers and renewals | 40% |
| Matching, and reading the window | 29% |
| Following the log | 9% |
| Proposing bindings | 8% |
| Hearing requests; sweeps | 4%; 5% |
| Across all those: look-ups in large maps, which wait for memory; allocating | 20%; 9% |

## What was changed

Shares are of the profiles before the change. Only signing was measured by itself afterwards.

| Change | Alone |
|---|---|
| The bindings of one pull share signatures, 32 tokens to each. | Signing fell from 28 to 3 µs a commit. |
| A receipt is parsed twice and not four times, a store's sealing key is kept, and tokens are made in one buffer. | About a fifth of the garbage |
| Sessions are compared by their encodings, and their text is made without `fmt`. | 3% of the leader's time |
| The catalogue's version floor is read once for a batch of bindings. | 2% |
| A pull waits for the stores while its bindings are built. It first takes all that it will read of the log, so the rule is kept. | Up to one round trip to the stores; not measured |
| Users' largest outputs are sought only when room is short. That walked every open task twice a second, under the queue's lock. | 2.4% of the loop |
| A machine's life is looked up only for jobs that use it. | 2.6% of the loop |
| Two names are no longer formatted for each report. | 2.4% of the loop |
| A task's running time is summed in a field, and not in a map. | 1% of the loop |

Shared signatures make each token about 170 bytes longer, by the length of its path and [a random sibling](bugs/8881-8882-shared-signatures.md), which was added after these measurements. So they are used only while a relay has room for 4 kB for each answer, and a thin link with a backlog gets what it did before.

The builds before and after ran at the same time with 60,000 pilots, so that both met the same noise, once. The leader's time for a commit fell from 352 to 274 µs, and the loop's from 48 to 45. They made 6,300 and 7,100 commits a second.

## On a machine of its own

The builds before (b937461d) and after (4e2fb295) ran in turn on 32 AMD EPYC cores that ran nothing else, with a profile being taken. The later one has other changes of those days too. The short lease gives the renewals of a million pilots.

```sh
TMPDIR=/dev/shm tessbench control --pilots 600000 --queued 2400000 --lease 36s --relays 1 --connections 1000 --duration 8s
```

| Build | Commits a second | Match: median; p99 | Leader's cores | Core-seconds for which the host kept the machine waiting |
|---|---|---|---|---|
| Before | 9,470 | 57; 281 ms | 6.1 | 162 |
| After | 13,013 | 29; 109 ms | 6.4 | 43 |
| Before | 12,317 | 42; 294 ms | 6.9 | 19 |
| After | 15,022 | 20; 123 ms | 6.6 | 2 |
| Before | 13,844 | 24; 127 ms | 7.2 | 2 |
| After | 15,237 | 18; 63 ms | 6.9 | 2 |

The medians differ by 22%, but the host disturbed the earlier build more. **The one quiet pair gives 10%,** which wins back about a quarter of the loss. Release 0.8.0 was not run here.

In the last run the loop computed for 91% of the time, which is 60 µs for each commit. Renewals and hearing requests took over a quarter of that, matching 30%, and fitting run times 8%. Applying took 25 µs, and so would allow 40,000 a second.
The work outside the loop fell most, and the loop is the bound, which is why the rate gained less than the processor time.

## With a million pilots, against 0.9.0

Release 0.9.0 and `204922c5` ran in turn on a machine of 32 cores that ran nothing else, with the command of [the manual](../docs/reference/performance.md#the-control-plane), which has the figures.

| Seed | Commits a second: 0.9.0; after | Core-seconds for which the host kept the machine waiting |
|---|---|---|
| 9412 | 6,234; 8,143 | 1,420; 183 |
| 9413 | 8,509; 9,683 | 143; 43 |
| 9414 | 13,172; 13,293 | 1; 1 |

**The 10% above did not show here: the one quiet pair gives 1%.** The others say more about the host than about the builds. In both pairs that ended, the p99 of a match fell by over half.
This comparison has a later build, an earlier start and a larger queue than the one above, and we did not find which of them matters. The first run of 0.9.0 met our own limit of 205 s.

## What was not done

| Idea | Why not |
|---|---|
| Let renewals wait while reports do | In a measurement of ten seconds that only moves their work past its end. Over longer it makes the planner's figures stale. |
| Tables that can be prefetched, in place of Go's maps | Perhaps 8% of the loop, for a hash table of our own. |
| A faster fit of run times | Fitting is 4 to 10% of the loop, but only a third of that is in a loop that could be made quicker with the same results. |
| More garbage between collections | The aim for memory is only just met. |

What would reach the aim is to take renewals out of the loop, or to give the scheduler a goroutine of its own: it has about half of the loop's time. Both are redesigns. A night needs 70 commits a second.
