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

## Was the backlog that never cleared a collapse?

No. The failover phase offers 10,000 jobs a second whatever happens, and the machine could then do 7,000, so no backlog could clear.
We did not run the old code again to watch it. Once calls were cheaper, 16 cores did 12,000 a second at best and 10,260 while a new
leader was also rebuilding its scheduler, and the backlog went, in 24 s. The rate under backlog is now printed.

## Pilots' calls: from HTTP/2 to a line

The simulated pilots and the relays took 21 of 24 busy cores. At 10,000 jobs a second, 250,000 pilots make 34,000 calls a second: a
report and an acknowledgement for each job, and a renewal from each pilot every 17 s. Each waited in goroutines at both ends.

| Design | Pilots and relays | Commits a second |
|---|---|---|
| A Connect call over HTTP/2 (`d11e0f3`), 32 cores | 21 cores | 7,000 |
| Messages on one upgraded connection (`6bcf415`), 16 cores | 8.4 cores | 12,000 |
| The same on 32 cores, with each relay told that it has two | 8.7 cores | 24,300 |

Each of the last two is one run. A waiting call is now a map entry and a timer, and means exactly what the HTTP call means, so the
pilot's loop did not change and old pilots still work. A Connect stream for each pilot was not built: it would have kept HTTP/2's
goroutines for each frame. The reply to a request that a newer one replaces looks wasted, but without it the pilot would call its relay overdue.

## The tail of match latency

Every step of the leader's loop, every log write and apply, and every wait over 50 ms was logged with its time, beside Go's trace
of collections. We had suspected the planner's slices and Pebble. Three causes showed, and it was neither.

1. **The leader's collections.** With 250,000 pilots 1 GB is live, half of it the scheduler's window. Marking it took 0.35 to 0.64 s
   every 3 s, and every wait over 100 ms that we looked at began during one. Assists were a few ms: the loop itself ran several times slower.
2. **27 processes that each took the machine for their own.** Idle mark workers and spinning threads of one delayed the others. That is the
   benchmark's doing; relays are now told that they have two cores, and matchmakers half of the machine.
3. **The host.** For seconds at a time every step ran about four times slower with no collection under way, in runs where the host
   reported keeping the virtual machine waiting. The benchmark now prints the cores stolen. In three like runs 0.02, 0.12 and 1.9 of
   them went with a p99 of 39, 33 and 82 ms. Another program that saturates the disk does the same, through syncs of up to 0.9 s.

| Against collections | Result, one run each |
|---|---|
| Allocate less (`daaf6bd`): HMAC states kept, no page of plans copied to read one | p99 at 250,000 pilots 347 to 322 ms. The rest of the allocation is spread thin. |
| `GOGC=400` | One collection in 25 s, but 7.8 and 8.5 GB resident. Refused. |
| Headroom of four times what is live beyond 96 MB, at most 2 GB (`d38e20a`) | 3.7 GB resident. Kept. |

The last landed together with the cure for cause 2, so their shares are not known. Two cores for relays alone gave a p99 of 37 ms with
20,000 pilots, on 16 cores. Memory per queued job went from 27 B to about 90, all of it garbage.

## An election while a crowd arrives

In two of four runs on 32 cores the leader was deposed with no fault; the one that we timed came 10 s into the arrival of 250,000 pilots. We guessed that thousands of TLS
key exchanges stood before Raft's heartbeats in Go's run queue, and let handshakes begin one at a time (`c85bafb`). It happened again in one
of two runs, and 20,000 pilots took 5.2 and 5.6 s to get jobs from matchmakers on two cores, against 4.5 and 4.6, so that was taken out. Two of the three
runs in the docs' table for 250,000 pilots had it in. All three elections came in runs whose host kept the machine waiting for over 100 core-seconds.

The cause was Go's run queue after all, filled by calls and not only by handshakes. A probe in each matchmaker timed a pass through the global queue: 0.27 s at worst on 8 cores, and
0.85 s on 4. Starving every process alike gave no election in five runs, since the callers slow down too. Starving the leader alone gave one nearly every time, with waits of 0.6 to 3.3 s.
The logs, which now say why, showed three routes: the leader did not read its followers' answers and stepped down; it did not answer their pings, so their connections broke;
or its heartbeats did not leave. We have no such logs of the first six runs, so that they were the same is inference.

| 150,000 pilots arrive | Runs with an election: leader on half a core | On a quarter |
|---|---|---|
| Before | 4 of 4; three by the first two routes | 7 of 7; three by those |
| A leader's timers stop while its run queue is late, and members' pings are three times as patient | 3 of 4; none by those | 7 of 7; none by those |
| That, and pilots let in only as fast as the run queue moves (`8e79e08`). Dropped. | 3 of 4 | 5 of 6 |
| The second row, and followers take answers to forwarded calls as signs of life, for up to 3 s. Kept. | 2 of 6 | not run |

The samples are small, and the last step may be chance. A leader that says nothing at all for a second must be replaced, or commits could not resume in three.

With a proxy between the servers, the arrival also used up that proxy's 20,000 descriptors. A follower with no connection to the leader yet dialled one for each request that it forwarded. It now dials four at most, and that has not recurred.

## Five seconds without a commit

Starved replays showed gaps of up to 6.6 s after the loss of a leader. Part of that is the measure, which runs from commit to commit in a grid that makes about three a second,
while stores and relays fail too. But in 47 losses, 5 took over 2 s just to get a leader, the worst 4.0 s, and another run took 5.8 s. We had expected the time to be in the relays.

Followers that see a leader die all campaign within 0.25 s, which is no spread at all once messages take 0.1 s. In the simulation, with five members and a killed leader:

| Split votes in 100, with messages of up to | 20 ms | 75 ms | 200 ms |
|---|---|---|---|
| Before | 7 | 15 | 48 |
| A member that grants a pre-vote stands back, and of two rivals the lesser does | 0 | 0 | 29 |
| And a candidate's timer starts again when its pre-vote is won | 0 | 0 | 2 |

The worst election at 75 ms went from 1.9 to 0.5 s. One at 200 ms took 4.6 s, against 2.8 before. A wider spread would have slowed every election. Standing back every time would let a member that can send but not hear stop all
elections, so it is done once for each rival.

The same eight replays were then run again, on a machine that happened to be more starved (sleepers woke 0.3 to 0.4 s late at p99). One election took over 2 s, and that took 4.0: messages of the
dead leader arrived after its connections had broken, so the followers waited out its silence, and the rest is not explained. Six gaps between commits still passed 3 s, the longest 5.9 s with a leader in office after 1.0.

From reading: during an election every member refuses calls, so a relay could come round to a frozen leader again, and wait 3.6 s for a handshake. Callers now pass over a member that has just failed.

## Not tried

Keeping followers' schedulers warm would remove the 0.6 s in which a new leader rebuilds its pilots, at the price of the leader's
memory on every member. A loop for each region would lift the bound on the rate, but fair share is global. A window without pointers
would halve what a collection marks. A quarter of what the leader allocates is HTTP/2 for the relays' calls, which a line would save.

## The exact rules in release 0.7

### Pilots, relays and leases

Relays have since come to [vouch for their pilots](thin-links.md).

A pilot keeps one request waiting at a relay. The request lists all that the pilot holds, and the answer all that it has yet to learn, so lost and repeated messages are harmless.
Relays batch requests to the leader, reports first, and repeat them when the leader changes. A binding is revealed only once it is logged.
Requests, batches and commands are all cut by bytes.

| Event | Effect |
|---|---|
| A pilot is silent for a lease (60 s) | Its jobs may be bound elsewhere. If it returns first, it carries on. They show as running until they are rebound, or for five leases. |
| Its connection breaks | It gets no more work, and its lease ends in half a lease unless it is heard. |
| It starts again under the same name | The old lease ends as soon as the old connection has broken. A namesake takes nothing from a pilot that is at work. |
| Its disk hangs, or no store answers it | It says so after about a lease, gets no work, and `tess grid --check` and `why` name it. Two leases later the jobs that are stuck may be bound elsewhere, at no cost in tries. The two leases start again, up to ten times, when another pilot recovers from the same trouble. Finished jobs stay while under two stores are up, and with one up every pilot gets work. A job that has moved for that starts only once a store answers its new pilot. After two moves they go only to a site where a job has committed meanwhile, and after ten they stay; one that has yet to start has ten more moves to any pilot. A job that nobody takes from a hung disk is queued again after `max_wait`. |
| No relay of a region is heard | Its pilots get five leases. Their jobs and the region's stock then run elsewhere last. |
| A new leader | Leases start afresh. Nothing is bound until the caches have said what they hold, or for a second. |
| A cache is silent for two leases | What it held counts as lost until it returns. |
| Fewer than two stores have room | Nothing is bound. |

### A pilot's connection

A pilot calls its relay over one TLS connection, upgraded from HTTP/1.1 at `/line` to `tess-line/1`, that carries
length-prefixed `LineCall` and `LineReply` messages (`api/pilot.proto`). Each call bears the pilot's session.
A request is at most 2 MiB. A quiet connection is pinged about every 3 s.

### Limits

- One goroutine on the leader makes every scheduling decision, which bounds the rate near the measured one.
- That goroutine runs several times slower while Go collects garbage: for about 0.1 s with 20,000 pilots, and 0.4 s with 250,000. Matches then
  wait up to as long. To make that rare, a leader lets its heap grow between collections by up to 64 KiB for each running job and 2 GB in all, unless `GOGC` is set. `GOMEMLIMIT` is obeyed.
  A heap under 2 GB may always double, and one over 5 GB grows by two fifths.
- A match waits for a sync on a majority of matchmakers. Give them disks that nothing else saturates.
- A leader that is short of processor time while a crowd of pilots arrives can be replaced, since its heartbeats wait in Go's run queue with the crowd.
  That costs one failover, and failovers are slower on a starved machine. Give matchmakers cores of their own.
- A new leader takes about 20 s to read 250,000 running jobs and refill its view of the queue. It carries the peak meanwhile, with little to spare.
  With 500,000, in one run on saturated cores, commits resumed after 6.5 s and it knew every job after 48 s.
- A relay gathers the renewals of fully busy pilots for 1/200 of a lease, 0.3 s by default. A cancellation can reach a pilot that much later.
- The leader's memory follows the pilots more than the queue: about 14 kB a pilot at 250,000 and 7 kB at a million, with garbage and the waiting jobs that the scheduler
  keeps in view, up to four for each core and a million in all.
