# A million pilots, and large commands

## The problem

An independent model tester ran release 0.6 with 1M pilots and 10M queued jobs: 15,300 commits a second, a match p99 of 225 ms, and 12.6 GB. The aims are 25,000, 50 ms and 8 GB,
and a new leader over 500,000 running jobs at full rate within 10 s. **These changes met only the memory;** [a new leader](new-leader.md) was dealt with later. [The last section](#the-final-code-beside-the-release) measures the final code, and [the older figures](figures-0.7.md#the-control-plane) have these changes beside the release:
the median match takes a third of the time, commits a second are no better, and the leader uses a third more CPU.

## What the profiles showed

They were taken with 100,000 pilots, on 8 cores of a machine at a load of 50 to 200.

- The loop waits for memory. A random read takes 400 ns on that virtual machine, and a renewal follows some forty pointers.
- Races, progress and stocks did not stand out in the loop. Improving the plan, which sets the prices, was 3% of it at full speed and 12% while the window grew.
- Looking at a lease cost about 0.9 µs, which at a million pilots would be 18% of the loop.
- Every turn read 512 jobs, about 13 ms, until the window was full. A match takes three turns.
- Each pilot kept about 6 kB alive, and Go let garbage double that.

## What was changed

Rates on the busy machine varied several times over between runs of one build, so **no change has a measured rate of its own**. These are shares of single profiles, or sizes.

| Change | Alone |
|---|---|
| Running jobs' histories stay encoded between commands. | About 900 B a job became about 300, on every member. |
| Pilots of one token share equal sessions, tags and resources. | With the first, decoded messages in the heap fell from 217 to 128 MB. |
| Garbage is capped at 2 GB, or two fifths of the heap, and at 64 KiB for each running job. | About 3 GB at a million, by arithmetic. It collects about twice as often, which is the likely cause of the extra CPU. |
| Requests are digested outside the loop, two look-ups are gone, and short loops read ahead so that misses overlap. | Hearing and reconciling fell from 30% of the loop to 25%. |
| Batches are encoded outside the loop. | 4.5% of the loop |
| A large window grows by 96 jobs a turn beyond what free cores take, and a quiet turn takes 128 renewals. | Not separated. It is the likely cause of the better median. |

## What failed

One run each, with 1M pilots on 16 cores while another run had the other 16. That was a mistake: it saturated the machine, mostly with relays, and so could hide a gain in the loop.
The code from before these changes timed out in its one run, while the host was busy.

| Trial | Commits a second | Median; p99 |
|---|---|---|
| Huge pages for the heap, and reading the window's chunks side by side | 7,700 | 78; 654 ms |
| Only the reading | 7,900 | 127; 605 ms |
| Only the huge pages | 8,700 | 213; 885 ms |

Huge pages took a random read from about 400 ns to 216 and 270 in a small program, and I expected them to lift the rate. Neither trial did, so neither is kept.
In eight runs on the starved machine the new code gave 375 to 14,600 commits a second, and in four the old gave 10,100 to 17,000. The load differed between runs, but shorter turns make smaller batches, so they may cost a starved leader. That was not settled.

## What bounds each miss

| Miss | Bound |
|---|---|
| Commits | A commit takes about 30 µs of the one loop, so 25,000 need three quarters of it, beside 57,000 renewals a second. Those would have to leave the loop. The benchmark also keeps 23 of its 32 virtual cores busy. |
| p99 | Probably marking a heap of 5 GB, and passes over the plan. No profile was taken at full size. |
| `dataset add` | Listing, checking and logging follow each other. Logging is 196 pages, each with a sync and 10 ms of applying. Sending a page before the last is answered is unsafe: after a refusal for a changed folder, the next page could be taken. Compression and formatting, half of the origin's profile, were removed or cut. |
| `get` | Each job's folder and files, but for empty ones, are synced, and two thirds of the command's CPU is in the kernel. One `syncfs` for many jobs would also wait for other users' writes, so it was not built. |
| `submit --count 1000000` | It is still slower than the release, 0.41 s against 0.28. Each job's plan is encoded, 40% of the profile, and its command is searched for seeds and metadata. Building the names searched for was 15%, and is gone. |

## Later

[The work on a new leader](new-leader.md) also shortened the loop. At a million pilots it has **one run, not beside the release**, of a build that still left collections to Go:
17,500 commits a second, a median match of 27 ms, a p99 of 250 ms, and 7.1 GB.

In that run the loop never paused, the leader collected five times in 12 s and used 8.3 cores, and the whole benchmark 24 of 32. While latency was measured it collected twice, and 37 turns took over 25 ms.
So the collector is the likely bound of both figures. In a small profile a commit allocated about 16 kB, a third of it for its binding, and a pilot kept nearly 4 kB alive, a quarter of it its last request. Those are what to cut next.

Listing a region's stock walks all of it in one turn. The window bounds a stock, and `BenchmarkListingTheLargestStock` lists a million jobs in 13 ms, or 17 with limits on users, on a busy machine.
That is twice a lease for each relay, and a twelfth as long with twelve regions, so it was left alone.

## The final code beside the release

Release 0.6 (e196230a) and 0ace3c18 ran in turn on 32 AMD EPYC cores that ran nothing else, each under its own build of the benchmark. Every run is shown, in order.

```sh
TMPDIR=/dev/shm tessbench control --pilots 1000000 --queued 10000000 --relays 1 --connections 1000 --duration 10s
```

| Build | Commits a second | All matched | Match: median; p99 | Status at p99 | Leader's highest memory | Leader's busy cores |
|---|---|---|---|---|---|---|
| 0.6 | 13,132 | 111 s | 96; 386 ms | 25 ms | 9.53 GB | 5.5 |
| 0.7 | 21,740 | 54 s | 19; 145 ms | 38 ms | 8.19 GB | 8.4 |
| 0.6 | 16,911 | 60 s | 91; 139 ms | 6 ms | 9.84 GB | 5.1 |
| 0.7 | 25,635 | 50 s | 16; 107 ms | 30 ms | 8.17 GB | 9.1 |
| 0.6 | 16,172 | 62 s | 90; 134 ms | 5 ms | 9.24 GB | 5.9 |
| 0.7 | 21,676 | 55 s | 26; 227 ms | 60 ms | 7.97 GB | 8.3 |

The release's first run had an unprovoked election, and its cores waited 6.5 s for the host, against about 1 s in the other runs.

By the medians, commits rose by a third and the median match takes a fifth of the time, but **all three aims are missed**. One run met the rate, and another the memory.
The p99 of a match is no better than the release's. That of `tess status` is six times worse, and I did not look for the cause.
Memory is 0.9 GB above the 7.3 GB of the earlier build. The later change that lets the heap grow further during a collection is the likely cause, but it was not measured alone.
At full speed the loop was busy over 99% of the time. While latency was measured the leader collected two or three times, and 9 to 32 turns took over 25 ms.
