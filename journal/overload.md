# A grid that is short of cores

## The problem

A replay of 500 slots (`night` 14001, as [beside the peer](peer-night.md)) once stopped at 581 of 3,485 jobs, and its logs were lost. Its 16 cores had waited 2,100 s for their host.
Such a replay runs some 200 servers and pilots with a lease of 2 s, and needs about seven cores.

## What was run

Each row is one run, unless it says otherwise.

| Cores | Result |
|---|---|
| The same 16 beside the peer, the same build, and a quiet host | Sound: 2,550 jobs in the 260 s that it was given |
| 10 of a busy machine | Finished at 1.52. One sound job lost a try, to [a fault of the fence](metadata-fence.md) that is now fixed. |
| 6 of a busy machine | 201 jobs in 330 s. Jobs stalled for 68% of their time, against 69% in the first run. |
| 2 for 50 s, and then 32 | No commit meanwhile. It was at its usual rate within 20 s, with no violation but that of the counts at its time limit. |
| Five replays at once, on 10, 8, 6, 5 and 3 cores; the first two had 40 s of busy loops beside them | At most 15 jobs each in 130 s, in two rounds. The one with 10 cores did not recover in the 80 s after its loops. |

In the third, 3,737 attempts ended because their pilot fell silent, and 205 succeeded. The pilots were alive. Relays heard no leader, there were three elections, and finished outputs were refused since their attempts had been replaced.
So a grid that answers late starts its jobs again, which costs more than running them. The first run was very likely the same, though without its logs that is not proven.

## Longer leases did not help

The guess was that false alarms keep the collapse going. So the leader counted the pilots that came back after their lease had run out. From the second wave of them in a region, each wave doubled that region's leases, up to 16 times, and 30 calm leases halved them.

In the five replays at once, over two rounds, that took the attempts lost to silence from 8,721 to 7,822, and the commits by 130 s from 22 to 12. A third round timed out for both builds.
That is no gain, so it is not in the product. The code is in [overload.patch](overload.patch). Two reasons are likely, and neither was tested: a new leader forgets the stretch, and caches, stores and relays have timeouts of their own.
The trial was also too harsh to show a small gain, since the five grids shared one kernel.

## What is left

The leader goes on binding a job to every slot, however few of them finish. The next thing to try is to bind fewer while attempts are being lost, as TCP narrows its window.
A real grid has a lease of 60 s and a machine for each server, so it is much further from this edge. Nothing has shown how far.

## The exact rules in release 0.7

A **key** belongs to its user. The same key and task return the first id, even when the queue or the quota is full, or it or a task before it has been
retried or removed. The same key with another task is an error. Sent files count by their content. The client gives `cancel`, `hold`,
`release`, `retry` and `rm` a key too, so a repeat after a lost reply gets the first answer and changes nothing.
A refusal is logged too, each user's last 2,000, so that a copy of the request which comes late is refused as well. A submission
that was refused may be made again under its key: the client tells its calls apart with a random `Tess-Call` header.

| A submission is refused, with `Retry-After`, when | Limit |
|---|---|
| The user, or everyone, has too many unfinished jobs | `max_queued_per_user`, `max_queued` |
| The user, or everyone, has too many unfinished tasks | 500,000; 1M |
| The leader's disk is low | 1 GiB, or a tenth of a smaller disk, plus 512 B for each unfinished job |
| Too many bytes of requests have arrived and wait | 72 MiB for a user, 256 MiB in all |
| It has waited 2 s for a turn | 16 at once for a user, 256 in all |
| It would take over 16 MiB once decoded, and has waited 10 s for a turn | 1 at once |
| Its plan is over 1 MB, and it has waited 10 s for a turn | 1 at once for a user, 2 in all |

A caller loses its room if it sends nothing for a minute, or has been sending for a second when another needs the room. Users take turns, so a newcomer waits for one request of each.
The leader refuses before it uses the log. Status, `cancel` and the like are never refused if they are under 16 KiB, and long listings take turns on a quarter of its cores.

| Refused for good past | Limit |
|---|---|
| Jobs in a task; inputs of a job; slices | 10M; 10,000; 10,000 |
| A job's inputs, added up; a dataset's files | 8 PiB; 8 EiB |
| Patterns that the braces in one stand for; the same times its length and its pairs of braces | 1,024; 4M |
| Time to match a `--glob` against outputs, or patterns against the archive | 10 s, and 5 ms for each name |
| A task's inputs, at about 8 B each, and its jobs' arguments | 256 MiB |
| Command, environment and sweeps | 256 KiB |
| One request, after any decompression | 64 MiB |
| The same once decoded: about 150 B a listed job, and 500 B with labels | 512 MiB |

A job that asks for nothing gets 1 core, 1 GiB of memory for each core, 1 GiB of disk beside its inputs, and no time limit.

## Resting pilots that keep losing their leases

This was the narrower window: a pilot whose lease ran out twice within 30 leases got no work for 2 to 8. The code is in [overload-rest.patch](overload-rest.patch).
With 250 slots held to two cores, 11 jobs committed in 150 s with it and 35 without, and 391 attempts were lost against 305. Held to one core, 362 committed against none, but that run used several cores' worth of CPU, so its limit had not held.
Other replays had overloaded the machine too. The trial shows no gain, so this is not in the product.

On two cores, a program started 28 s after its binding at the median. So slow starts may matter more than lost leases, and a limit on each pilot's starts at once is the next thing to try.

## Backing off for each job

When a job had been replaced for a silence that its pilot proved to have lived through, the leader waited twice that silence the next time, up to 64 leases. The code is in [overload-backoff.patch](overload-backoff.patch).
`night 14001 --scale 0.2 --data 0.25 --regions 6` was held to two cores for 120 s, on a machine whose other work shared those cores. The runs alternated.

| Build | Jobs committed, of 1,535 | Attempts lost to silence |
|---|---|---|
| Without | 21 and 64 | 390 and 247 |
| With | 38 and 47 | 308 and 339 |

That shows no gain, so it is not in the product. It can help only from a job's second loss, and so short a trial has few of those. About a quarter of the lost attempts had been started by relays that heard no leader, and no attempt so far has held those back.

## What ends the leases, and what that costs

The same replay was held to two cores for 100 s, which other work shared. Each row is one run. The third and fourth ran at the same time, on a later build.

| Build | Jobs committed | Programs run | Attempts lost to silence |
|---|---|---|---|
| Unchanged | 22 | 154 | 341 |
| Leader and relays wait 30 times as long | 55 | 184 | 22 |
| Unchanged | 27 | 149 | 244 |
| The leader waits up to 15 leases more while a quarter of requests come late | 5 | 156 | 120 |

In the first run one leader served throughout, so elections did not end the leases. They ended in waves, under pilots that lived. A sleeping thread woke 0.7 s late at p99, against a lease of 2 s, and each request passes through several processes.
Pilots logged 118 times that a relay's answer was overdue, and 169 times that the relays heard no leader.

The second row bounds what any rule about leases could gain. With almost no attempt lost, under 4% of the jobs committed, and hardly more programs ran.
Over that whole run, warming included, the servers used 156 s of processor time and the pilots 80 s. So the servers' own work seems to fill most of the two cores. The next section has their profile.

The last row's code is in [overload-strain.patch](overload-strain.patch). It shows no gain, so it is not in the product. Its report lacks a third of the jobs, and its history has 18 successful attempts, against 32 in the row before.

## What the servers spend it on

The same replay was held to four cores of a busy machine, and every server was profiled for a minute, in one run. It was saturated throughout, and committed 360 jobs in 100 s.

| Processes | Seconds of processor time in that minute |
|---|---|
| 32 pilots, without their jobs | 44 |
| 13 caches | 36 |
| 5 matchmakers | 17 |
| 12 relays, 3 stores and 2 origins | 17 |

The guess was that some loop spins when answers are late. The profiles of the caches and matchmakers show none. The caches' largest part, a quarter, is writing and syncing saves, and the leader's dispatcher takes 7% of the matchmakers' time.
So there is no one waste to remove, and nothing was changed. The pilots were not profiled.

## After relays came to vouch for their pilots

Late word of a call [no longer ends a lease](thin-links.md). The same replay on two shared cores, for 100 s, with both builds at once:

| Build | Jobs committed | Attempts ended for silence |
|---|---|---|
| Release 0.8 | 118 | 530 |
| With vouching | 109 | 281 |

That is no gain in commits, as the bound above foretold. The silences that are left include those of pilots that the replay killed. Over 8 s of it the jobs had a tenth of the two cores at most, and pilots, sandboxes and servers most of the rest.
The replay goes on starting and reclaiming pilots at its own rate, whatever the grid can do, so it cannot show what a grid would do with less to start.

[overload.sh](overload.sh) has a load that the grid does control: jobs of a tenth of a second, and a lease of 2 s, on two cores that other work shared. The aim was to keep 80% of the best rate of commits. Each figure is one run, in commits a second.

| Slots | Release 0.8 | With vouching | And with jobs' sessions lowered |
|---|---|---|---|
| 8 | 15.7 | 16.6, 18.0, 17.5 | 15.2 |
| 64 | | 19.9 | 13.5 |
| 256 | 7.7, 15.8 | 11.6, 13.0, 11.2 | 11.7, 13.8 |
| 512 | 10.8 | 14.9, 13.3 | 13.0 |

So the aim is met at 32 slots for each core, and missed at 128 and 256, where the mean is 74% of that at 8 slots. Release 0.8 did not collapse under this load either, and the runs are too few and too noisy to show a gain over it.
With 200 busy loops on the same cores for 20 s, both builds committed next to nothing, lost no lease, and made more than their usual rate in the following 10 s.

**Jobs' niceness did nothing here.** Each sandbox is a session, and outside a cgroup that limits CPU Linux shares cores equally between sessions. So 256 jobs each weighed as much as the leader. [overload-session.patch](overload-session.patch) lowers the session too.
With it no leader was lost in three runs of 256 or 512 slots, against four of five without. But commits did not rise, jobs beside 60 busy loops got a quarter as much done, and only root may do it more than ten times a second. A worker with a core for each job does not need it. It is not in the product.

What is left is the machine's own: a pilot that is starved calls late, and is rightly taken for silent. `tess grid --check` now says so.

## A limit on each pilot's starts

A pilot started one program at a time for each two cores that it may use, from taking a sandbox until the supervisor had its order. The code is in [overload-starts.patch](overload-starts.patch).
The two builds ran at the same time, each on two cores of a machine that other work kept at a load of 100 and more. So only large differences mean anything. Each figure is one run.

| Load | Without | With |
|---|---|---|
| `stampede 777 --scale 0.2 --data 0.25 --regions 6`: jobs committed in 150 s, of 1,432 | 78, and 0 with the cores swapped | 133, and 25 |
| Promises broken in those | None; P4 in three regions | P6 six times; P4 in one region |
| `overload.sh`, 16 slots: commits a second | 16.9 | 14.9 |
| `overload.sh`, 512 slots | No leader answered for 30 s | The same |

It came out ahead in both replays, but at under a tenth of the jobs, with promises still broken, and it may cost a tenth on short jobs. So it is not in the product.

**Why no rule in the pilots can be enough.** These are the processor seconds of the first replay without the limit, warming included. The other three replays divide theirs much alike.

| Caches | Matchmakers | Relays | Stores | Origins | The replay's proxy | Pilots | Sandboxes and jobs |
|---|---|---|---|---|---|---|---|
| 87 | 65 | 30 | 20 | 17 | 37 | 68 | 73 |

Starts are a part of the last column, which is 18%.
A grid of about the same shape with **no jobs at all** (`tess up --regions 6 --pilots 5 --slots 6 --lease 2s`) used 1.0 of its two cores: matchmakers 0.31, caches 0.29, relays 0.25, pilots 0.07 and stores 0.06.
Its profiles show calls and heartbeats, whose rates go by the lease, with no loop of tess over an eighth. So half of such a machine is gone before any job runs, and taking on less work does not win it back.
The default lease is 30 times as long. The next trial should be of a grid whose servers have cores of their own and whose pilots alone are starved, which is the case that a site can cause. **5730 and 2404 stay open.**

**The descriptors.** No process of tess held more than 400. The replay itself held 4,200 to 5,400, nearly all of them established connections, since its proxy carries every connection of the grid and needs two descriptors for each.
That is over 20 for each slot. A starved grid has more requests under way at once, each with a connection that then stays for a minute. At that rate a replay of 1,000 slots passes 20,000.
So it was very likely the replay's proxy that ran out, and no server. That run's logs are lost, so this is not proven. Once the proxy has run out, the grid's network is broken, and the rest of such a run says nothing of overload.
