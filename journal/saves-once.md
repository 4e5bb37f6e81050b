# Storing each piece of a save once, and sealing it

## The problem

Only new files travelled, but each cache copied, hashed and synced all the earlier ones into a new parcel. A model reviewer measured 39 bytes written for each byte of a 40-step job's output, where two copies need 2.
A large checkpoint was one file, so any change sent all of it, and images of processes would be such files. And a cache or store could hand a job a false save, since the hash that proved it came from the same server.

## Options

| On the cache | |
|---|---|
| A folder of links for each save | Not built: 8,000 links for each save of a 2 GB image, and a sync for each new file. |
| Files that name parts of older files | Not built: it needs counts of references, and every part of the package that drops, hands over or proves a save would have to know of them. |
| Chunks beneath the parcel, proved by BLAKE3's own tree | Not built. Release 0.8 could read every save, but it is a second protocol, and a resume would cross the link unpacked. |
| **Append to the file of the save before, and give that a new name** | A save is still one file with one name, one sync and one rename, and is served as the same parcel. No request changed, so caches and pilots of 0.8 need nothing. |

The price is waste: members that the save no longer names. A file is written afresh when that is half of it, so a state that changes in place costs at most about twice its changes. It is an eighth when the room is half full.

On the pilot, a file of state over 512 KiB becomes chunks of 256 KiB, each packed with zstd and each a member. The cache needs to know nothing of that, and even a cache of 0.8 is sent only the new ones.
Chunks are at fixed offsets, which suits memory, arrays and files that grow. Boundaries chosen by content would also survive an insertion, but the rolling hash is slower than BLAKE3, and was not built.

## Figures

These ran on `tess up` with one slot and two caches, on a busy 32-core VM, twice with each build in turn. Writes are those of both caches.

| | Before | After |
|---|---|---|
| 40 steps of 5 MB: bytes written for each byte of output | 39.0, 39.0 | 1.95, 1.95 |
| The caches' CPU for that, s | 7.9, 7.1 | 1.2, 1.1 |
| A random checkpoint of 100 MB, saved 8 or 9 times with 0.9 MB changed: MB written | 1,800, 1,600 | 223, 223 |
| The caches' CPU, s | 3.5, 2.7 | 0.8, 0.8 |
| The pilot's CPU, s | 3.1, 2.6 | 2.0, 2.0 |

The first two rows are the appending alone. It is under 2 because the last step is not saved. The others need both changes.

**The pilot still reads all of a state at each save**, at 1.7 GB/s (`BenchmarkCut`), since nothing else tells what a program has changed. It packs only what is new, at 0.5 GB/s.
A manifest is sent twice and written once for each save, at about 200 bytes a step, and logs are sent whole when they have grown, up to their limit of 10 MB. Both are still quadratic. Release 0.8 and `tess partial` read those members by name.

## What copying had been doing for us

The old copy verified every byte at each save, so rot on a cache's disk lasted one interval. I first planned to verify as many old bytes as each save added. That cursor would have stayed just behind the writes, and read only the page cache.
Now a save of up to 1 MiB is read through before each that builds on it, and a larger one once an hour, at each rewrite and at each resume. A damaged one is refused, and the pilot sends everything. So two copies must rot within an hour to lose a large save, and not within five minutes.

A file that is found at a start may end in a torn record, and a record after that could not be found by walking the file. So nothing is appended to it, and the first save after a restart is a copy.

## Beside release 0.8

A pilot of 0.8 cannot read chunks. So they are used only under a leader of 0.9, which keeps such a job for new pilots once it has heard of the save. Smaller saves keep the old format.
A job can still start again from nothing on an old pilot, if its first save in chunks and its loss both come before its pilot's next report, or if it is lost together with the leader.

One job with a 20 MB checkpoint ran on a grid of 0.8.0 while the caches, matchmakers, relays and one of two pilots were upgraded, with 12 reclaims and kills of pilots and 4 of caches. Its 8 attempts took 87 s for 70 s of work, and its result was right.

## Seals

The key is made from the authority's, the job and its task's time of submission, so it outlasts rotations and restores. The seal covers the manifest, the piece and the attempt, so a server cannot pass off a save of a history that a restore dropped.
It costs 41 µs for a save of 40 files (`BenchmarkSeal`), as much to check, and 75 bytes.

The hard part was when to demand one, since a cache can take a seal off and claim that an old pilot saved.

| Option | |
|---|---|
| Once the grid is upgraded | Pilots of 0.8 may stay or return, and their saves would be lost. |
| If the earlier attempts reported that they seal | An attempt that is lost with its leader reports nothing, and a cache could wait for such a job. |
| **The log notes at each binding whether the pilot seals** | Exact. Only attempts that a relay started go by their reports. |

I had expected to seal parts too. They need none: the log has a part's hash, from its pilot's report, and a test now shows it. Only `tess partial` took the server's word for that hash, and no longer does.

What stays open: a server can withhold saves or offer an older one, which costs time. `tess partial` has no key, so a server can falsify its view of unfinished pieces. A relay sees the keys of its region's jobs.
