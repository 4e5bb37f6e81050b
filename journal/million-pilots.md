# A million pilots, and large commands

## The problem

An independent model tester ran release 0.6 with 1M pilots and 10M queued jobs: 15,300 commits a second, a match p99 of 225 ms, and 12.6 GB. The aims are 25,000, 50 ms and 8 GB,
and a new leader over 500,000 running jobs at full rate within 10 s. **These changes met only the memory;** [a new leader](new-leader.md) was dealt with later. [Performance](../docs/reference/performance.md#the-control-plane) has the runs beside the release:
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
17,500 commits a second, a median match of 27 ms, a p99 of 250 ms, and 7.1 GB. The final code was not run at this size, so it is not known whether its later collections keep it under 8 GB.

In that run the loop never paused, the leader collected five times in 12 s and used 8.3 cores, and the whole benchmark 24 of 32. While latency was measured it collected twice, and 37 turns took over 25 ms.
So the collector is the likely bound of both figures. In a small profile a commit allocated about 16 kB, a third of it for its binding, and a pilot kept nearly 4 kB alive, a quarter of it its last request. Those are what to cut next.

Listing a region's stock walks all of it in one turn. The window bounds a stock, and `BenchmarkListingTheLargestStock` lists a million jobs in 13 ms, or 17 with limits on users, on a busy machine.
That is twice a lease for each relay, and a twelfth as long with twelve regions, so it was left alone.
