# Not evicting bound jobs' blocks

## The problem

P4 says that blocks of bound jobs are not evicted. The leader bound a job on warmth that it had heard of, and then sent a pin. The docs listed the ways in which a block could still go:
before the pin arrived, after an election, for a reader that had had no room for five leases, and for a checkpoint. The last full check had 0.85 MB that came again, cause unknown.
Once the checker traced such blocks, `388c7bb` showed 626 kB in one of 13 small-cache nights, for jobs bound across a leader's death.

## The options

Only the first and the last were built. The others were judged by reasoning, and have no figures.

| | Holds | Costs |
|---|---|---|
| Pins alone | Unless a message is late | Nothing |
| Bind only once the pin is confirmed | Until an election | A round trip on every start |
| Leases on warmth | If clocks are right | No promise may rest on clocks |
| **Ask the leader before evicting** | Always, since the question and each binding are steps of one loop | A round trip for each batch of evictions, and none can be made without a leader |

`fc16a66` asked, but kept two ways out: a reader evicted unasked after 2 s of silence, and took pinned blocks after five leases. On a replay starved to one core, with the leader lost again and again,
1.1 MB of a bound job came again. The first way out is the likely cause; that build logged nothing that could prove it.

| When nothing may be evicted, a reader | |
|---|---|
| Evicts anyway | Breaks the promise. |
| Waits | Hangs when the jobs that hold the pins are the ones waiting, as eight streaming jobs did in `small-sparse`. |
| Uses a part of the disk set aside | Takes two segments, up to an eighth of a small cache, all the time. |
| **Waits, then passes its blocks through memory** | Evicts nothing. Those blocks may be fetched again. |

Writing passed blocks to disk once there is room would save some refetches in test caches. In a real one 256 MiB is a sixteenth of the headroom, so it was left out.

## What the review and the replays found

| Found | By | Fix |
|---|---|---|
| A leader that was deposed, and did not yet know, could give leave. | Reading | It confirms with a majority first. |
| A full disk evicted pinned blocks unasked. A checkpoint could take a live pin before a stale one. | Reading | Both ask. |
| A new leader judged once, perhaps by one cache of several, whether a job was too large to pin. | Reading | It judges again when it has heard from all. |
| Over a 150 ms link, a night that churned a 100 MB cache took 79 s against 33. The headroom was less than a segment, so each was asked for in turn. | Replay | Headroom follows the link's rate. |
| Streaming jobs filled a cache with pins, and took back whatever a checkpoint released. Each save then evicted a pinned segment. Three nights had 0.3 to 1.2 MB come again, and two passed the 1.3, at 1.32 and 1.33. | Replay, logging each eviction | Blocks leave free 1.5 times the checkpoints' recent peak. The same three nights then had none, and 1.13 to 1.16. |
| The planner had bound 15 MB of such jobs where 11 MB could be pinned. | The same | It counts more room for them. |
| One job fetched a passing block three times in 1.3 s. | Replay | See below. |

**A wrong guess.** I put the last down to read-ahead crowding the memory, and gave unread blocks only half of it. That limit stayed, but a like trace came back. A job bound before its file was hashed names no hash, the
store forgot the hash with the last reader, and passing blocks were filed by hash. They now keep their file's record alive.

The nights that found most were those of `small_caches.py` with 30 kB checkpoints, and a leader lost every 10 to 25 s, at times with no majority for 4 to 14 s. With 256-byte checkpoints and a steady leader,
`fc16a66` had passed all 13.

Refusing the checkpoint instead would close the last case, but it stops a job that holds pins, and after five leases lets it compute unsaved. Keeping the whole quarter from readers would stall large streaming jobs that never save.

## What it costs

On ten cores of a 32-core AMD EPYC, shared with other replays and often saturated. The new builds also have other changes to pilots and the planner, so these are not of asking alone.

| | `388c7bb` | Asking |
|---|---|---|
| `tessbench cache large --large 3GB`, in memory, three alternate runs (`3eda5b7`): staged, s | 6.4 (6.1 to 7.2) | 7.3 (6.5 to 7.4) |
| Streamed, s | 5.9 (5.3 to 6.8) | 6.0 (5.9 to 6.3) |
| 800 MB through a 100 MB cache over 50 MB/s and 150 ms, three runs side by side (`382ee41`), s | 35.3 (31.4 to 35.4) | 35.1 (34.8 to 37.8) |
| `small_caches.py` 7102, 13 nights side by side (`ae3519d`): time | 1 | 0.90 (0.81 to 1.00) |
| Origin bytes over distinct: mean, worst | 1.05, 1.12 | 1.06, 1.11 |
| Bound bytes that came again | 626 kB | 0 |

**Without a leader it costs time.** Six nights of lost leaders took 1.03 to 1.60 times as long on `3eda5b7` as on `388c7bb`, one run each and not side by side. Readers of a full cache wait 10 s where they used to evict,
which is five leases in a replay and a sixth of one by default.

On `382ee41` six such nights had no bound block come again, and at most 1.27 times distinct bytes, which is near the limit. Nor had a `faults` night on two starved cores, in 446 evictions, all with leave.
That night had 16 of 876 jobs unfinished at its time limit, and one interruption that cost more than a save.

## The exact rules in release 0.7

### Eviction

Segments are evicted by the planner's rank, and least recently used first within a rank. Staging never evicts a file that is pinned or open, and waits instead.
A reader also takes the unpinned segments that have been read past, so a file larger than the cache passes through in the place of its own blocks.
Such a file first fills the memory, and then gives up what lies behind its reader. So a later reader fetches again little more than what fits nowhere.

A pin takes a message to arrive, so **a cache asks the leader before it evicts**. The leader refuses if an attempt that is live in the region reads the file, including one
that an earlier leader bound, or whose pilot has gone silent. The files of steps that an earlier attempt finished count too, until the pilot is past them, since their save may be lost. Otherwise it stops counting the segment as warm, confirms with a majority that it still leads, and the cache drops the segment.
One that is read, ordered or pinned before the answer comes is kept. Binding a job waits for none of this. After an election the old leader's pins stay for a lease.

| A cache keeps free | How much |
|---|---|
| For writes, so that few wait for the leader | A 128th of its size, up to 4 GiB, or what its link could bring in the next few round trips if that is more, up to an eighth (for a reader, up to the rest of its request). It comes only from files that no job waits for. |
| For saves and parts | Enough for 1.5 times the most that they have lately taken, within their three eighths. A peak is remembered for 10 minutes. |

### When nothing may be evicted

Staging waits. A reader waits too: for five leases if bound jobs' files fill the cache, and for 10 s if the leader does not answer. Its blocks then **pass through memory**, and are not stored.
Later readers do not wait again, until the leader has answered or the cache has gone five leases without passing any.

That memory is half each disk's size, up to 256 MiB for each, and is freed after a minute without use. Readers share what is in it. A block that has left it, or is staged, is fetched again.
It then takes the place of blocks that no bound job reads, even if the leader is still silent. To know those, the cache keeps its pins in `pins.v1`,
and asks each relay of its region for the files of the jobs bound since. A relay remembers its last million inputs, and keeps them in `handed.v1` while it has no leader.
A block can pass more than once beside pins, or if a relay cannot tell: it is out of reach, or has lost its record since the cache lost the leader.
A restart loses the record if the relay still had a leader, or was down for ten minutes.
The cache logs a warning, and `tess_cache_passed_bytes_total` counts the bytes.

### When a bound job's block can still go

| Case | When |
|---|---|
| The job is too large to pin | Its inputs take over 95% of a cache. A new leader judges that by the caches that it has heard from, and again once it has heard from all. |
| A checkpoint needs the room | Saves and parts have outgrown what was kept free, and all else is bound jobs' files. These then take over five eighths of the cache. |
| | The same growth, when the leader has not allowed enough within 2 s. Unpinned segments go first, but a job's pin may not have arrived. |
| `--size` was lowered | At the start, least recently used first. |
| The policy is `blind` or `warm-first` | They pin nothing. |

Lost work costs more than a refetch, which is why checkpoints come first. `tess_cache_evicted_unasked_bytes_total` counts what they take without leave, and the cache logs a warning if it was pinned.
