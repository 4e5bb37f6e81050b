# An independent check of cuts, outages, demotion, slow servers and the upgrade

An independent model tester, who had written none of the code, listed the promises, recorded what users sent and got under faults, and checked the record.
It found no wrong answer and no lost commit. It found jobs that never ended, finished work that was thrown away, and a grid left without a leader.

## The promises

| Promise | What the record must show |
|---|---|
| A submission is durable, and its jobs end | Its key gives the same task. Every view has all its jobs. No sound job fails or uses a try. |
| One commit, which stays | A job has one attempt that succeeded, and the same one in every later view. Each `get` and delivery gives the same files, the last with a store dead. |
| Right bytes, each step once | An output has its inputs' checksums in order. Its files and log are of the same runs, which were seen to finish. |
| Cancels, holds, retries and removals bind a region that is cut off | No job commits once it is seen cancelled or held. A retried job has the new files. A removed task stays gone. |
| So do bans and revocations | No handout of that user or site commits. |
| Reuse | A reused step is from an earlier task's committed output, with the same sent files. |
| Finished work outlives a cut or an outage | It is neither called lost nor done again afterwards, while one relay keeps its disk. |
| Losing a site needs no operator | Submissions are taken after a survivor restarts with its own, an old or an empty disk. |
| The grid mends itself | No process exits by itself, and `grid --check` passes again. |

## Method

Each grid has 26 processes, each in a network namespace of its own: five matchmakers at three sites, and two regions with two relays and two caches each. One region has stores. The lease is 3 s.
Users run plain jobs, steps, saves, stragglers, chains, deliveries and reuse. Every run tells a socket of its start and end, with a nonce that it also leaves in its output. So what ran is known apart from what tess says, and users can cancel or hold just the jobs that a cut-off region has started.

Cuts are clean, short, flapping or one-way. During them relays, caches and stores are killed, paused, emptied or put back, pilots are reclaimed, the leader fails, or the matchmakers are restored from a backup.
Links are slowed by `tc`, and disks by `strace`. A grid of 0.6.0 is upgraded a server at a time, with cuts while its releases are mixed.

A separate program judges the record. It then plants up to 20 wrong facts, one at a time, and demands that the right rule objects to each. Emptying four stores behind the grid's back was caught too.
Twenty-one aimed stories tried what reading the code had suggested.

## Counts

Twelve grids, on three builds, made 51,682 calls under 482 faults, among them 113 full cuts, 11 outages, 11 restores and 9 lost sites.

| Checked | Count |
|---|---|
| Committed jobs | 52,617, of which 8,580 were handouts |
| Results kept through a cut or outage | 1,787 |
| Pieces; reused steps; steps taken over from a handout; racers | 12,061; 8,149; 542; 27 |
| Cancels, holds, retries and removals during a cut | 85, 120, 97 and 26 |
| Handouts refused for a ban; for a revoked token | 29; 145 |

After the last fix, eight more grids on fresh seeds verified 14,237 jobs, 2,084 of them handouts, with no violation.

## Found

| Finding | Cause | Now |
|---|---|---|
| Jobs stayed running if a relay reached the leader but no store, or its caches were silent. | It kept their parked outputs for ever, and counted tries where it meant time. | Another relay carries them, or they run again. |
| A relay that restarted as the link came back lost 12 running handouts. | It called them lost before their pilots had spoken. | The leader waits for the pilots. |
| After a cut of under five leases, 24 of 24 finished handouts could be thrown away. | The leader saw an adoption a turn before the log's answer, and looked for it in a request from before the cut. | The pilot has two leases from the adoption to list it. |
| One failing site left three sound matchmakers with no leader. | [Demotion](demotion.md#silent-to-the-leader-is-not-silent) asked only whom the leader heard. | Members that another talks with stay. |
| The replay's checker passed five planted records. | It took the grid's word that a handout had left nothing, and excused any that followed a leader's attempt. | It judges by times and regions. A replay of `long-cuts` passes both versions. |
| Removing a relay spoils the handouts that it gave. | Their capabilities end with its token. | A [known issue](../docs/known-issues.md). |

The random faults showed none of these as a violation. The third was in their counts all along, among 166 handouts "dropped without a report", which we first took for harmless.
The clean cuts had been too long to meet it. With short cuts and a rule for it, the judge objects nine times on a build without the fix.

## Our own errors

- The judge took a chained task's one job, before it starts, for missing jobs.
- A signal to save interrupted a job's `connect`, so one run's end went unheard. The job now tries again.
- Two stories destroyed both copies of committed outputs, which no promise covers. Another allowed 100 s for bytes that need more on its slow link, and took 143.

## Not checked

Power cuts, full disks, wrong clocks, origins' bytes, and how much a slow server costs. Cuts lasted at most eight leases, and one outage 70. Of such short cuts, with jobs of a second or two and no excuse for
work that users cancelled, handouts that committed filled 42 to 84% of the slots. No test reaches the rule that only members who have renounced a demotion may elect a demoted one; we read its argument and found no gap.
