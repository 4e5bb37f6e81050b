# 250,000 pilots on one loop

## The problem

The first `tessbench control` made 10,900 commits a second with 20,000 pilots, so we guessed that 250,000 would only need memory.
On an idle machine the baseline made between 9 and 1,200, with whole seconds of none. The log was never the limit: alone, three
synced members commit about 210,000 small commands a second (`go test -bench Propose ./internal/control/replica`, one run).
Every limit was something that held the leader's one loop for a time in proportion to the fleet.

## What the profiles showed, in order

Times are CPU time in 6 or 8 s profiles, taken on a busy machine.

| Cause | Seen | Change |
|---|---|---|
| A review re-placed the scheduler's whole window at once | 3.2 s | Sliced, in `schedule`. |
| `tess grid` scanned all pilots | 1.6 s | Sites keep running tallies (`bf180e3`). |
| Leases were swept whole, twice a second | 1.2 s | 2,000 a turn, going round twelve times a lease (`bf180e3`). |
| After an election, every pilot's job was read before anything was logged | 2 s | Turns take 1,000 pilots of each urgency (`bf180e3`). |
| All caches' snapshots landed in one turn | suspected, not profiled | One large page at a time. |

With those: 7,000 commits a second, and commits 5.5 to 6.3 s after the leader's death. We had expected bounded turns to be enough.
But the answer to the first report joined the back of the same queue as all later reports. Answers now have a lane of their own,
and relays hold the renewals of busy pilots for 1/200 of a lease and send them one batch at a time (`13552df`). With 20,000 pilots
and 10M queued, commits then resume in 0.46 s; an earlier run on a busy machine had taken 3.2 s, so the two are not comparable.

## The benchmark measured itself

- Half of each relay's CPU was in Go's HTTP/2 write scheduler, which looks at every open stream of a connection for each frame. The
  simulated pilots shared 96 connections; real ones have their own. They now share 4,000.
- They accepted gzip, which real pilots do not, and the leader spent 5.7 s of an 8 s profile compressing their directories.
- The failover phase waited for the backlog to clear. A machine that cannot sustain the offered rate never clears it, and three runs on
  the idle machine timed out with nothing printed. The wait is now bounded.

## Not tried

Keeping followers' schedulers warm would remove the 0.6 s in which a new leader rebuilds its pilots, at the price of the leader's
memory on every member. A loop for each region would lift the bound on the rate, but fair share is global. The p99 of match latency,
92 to 265 ms against a median of 12, has not been traced; garbage collection and the planner's slices are the suspects.
