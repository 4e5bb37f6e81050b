# Failover on a starved host

## The problem

Saturated replays had gaps of 6 to 11 s between commits after the loss of a leader, and leaders were replaced with no fault. The gap is a poor measure, since such a grid
commits about once a second while its stores fail too. So a traced build logged each Raft message with its delay, and each call of each relay. The load was `faults` at
`--scale 0.12 --regions 6 --length 0.5`, with the leader killed, paused or cut off every 11 s, confined to one core. Two replays on three cores (0.13 s late at p99) showed nothing.

The traces showed three causes.

1. **Every message was held for 1 to 1.7 s at times**, while the matchmakers themselves ticked on time. The leader stepped down after 1 s. Followers that had given it up
   took it back when its heartbeats came, so the stepping down alone caused the election.
2. **Callers buried each other in handshakes.** Each of a relay's eight calls dialled for itself, gave up after 1.8 s, and dialled the next member. Once a leader was in office after 2.4 s, and half the relays
   reached it after 7.2.
3. **Members dialled each other on the critical path.** Forwarded calls reached a new leader 2 s after it took office, and a follower needs a new connection for that.

## Options

| | Verdict |
|---|---|
| A longer election timeout, or one that follows the measured delay | It slows every failover from a freeze, which already takes 1.8 of the 3 s. Not built. |
| The leader steps down after 2 s | Simple, but one that can send and not hear would block elections for twice as long. |
| **That, and it says that it is deaf; followers that had no gap replace it at once** | Chosen. Older followers ignore the word, and wait the 2 s. |
| Hold a granted pre-vote for two ticks after a silence | Added, when 1 of 20 simulated stalls still cost an election: the grant overtook the held heartbeats. It hides behind the callers' 1.8 s. |
| `MaxConnsPerHost` for callers | Waiters would dial a frozen member one after another. Not built. |
| **One dial to a member for all calls, left to finish; the next member is dialled too after 0.9 s** | Chosen. |
| Drop stale pre-votes, and one's own after voting for another | With messages of up to 0.6 s, 6 of 150 simulated elections were repeated, against 10, and the median was the same. Dropped. |
| More patient pings once connections keep breaking | It would slow the finding of a frozen leader. Not built. |

## Result

Six seeds each, of 105 s. Other work shared the core, so the starvation varied; three pairs alternated.

| | Before | After |
|---|---|---|
| Sleepers woke late by, at p99 | 0.29 to 0.62 s | 0.31 to 0.64 s |
| Elections with no fault | 12 | 0 |
| Faults that found no leader to strike, of 48 | 10 | 2 |
| A new leader: median, worst; over 3 s | 2.0, 7.0 s; 2 of 38 | 2.2, 4.3 s; 9 of 46 |
| The first relay reaches it | 2.9 s, over 11 s; 17 of 38 | 2.6, 5.2 s; 15 of 46 |
| Half the relays do | 3.8 s, over 11 s; 30 of 38 | 3.4, 9.5 s; 25 of 46 |

The needless elections are gone, and the 3 s are still missed. An election and its first commit are six messages in a row, of up to 0.6 s each. The longest waits that remain are stalls of over 1.2 s, which
break callers' new connections by their pings. More elections took over 3 s than before. That may be because the old code's worst moments had no leader to strike: in the simulation, the
two take the same time (2.25 against 2.22 s with messages of up to 0.6 s).

## Clocks

A pilot whose clock jumped 100 days refused its caches' certificates, and could not save.

| | Verdict |
|---|---|
| Judge by the start time plus monotonic time | A machine that starts before its clock is set would be cut off until restarted. |
| By the earlier of the two clocks | The same. |
| **By either** | Chosen. Go's check takes one time, so `dial` makes the same check itself. |
| The same for tokens | A server that started behind would honour expired logins. No save needs it, since a job's capabilities do not expire. Not built. |
