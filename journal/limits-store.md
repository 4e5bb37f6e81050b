# The load at which a store breaks

The brief's 2 million jobs in a night of eight hours are 70 uploads a second. Its peak is a region's 20,000 pilots that end at once. The aim is four times each.

`go test ./internal/data/store -run xxx -bench Crowd -benchtime 1x -pilots 20000` runs three stores as processes, with three copies and the default lease. Each pilot has connections of its own. Sizes are log-normal, with a median of 10 kB and some past 512 kB.
Every run read back and compared all that was confirmed, and none was wrong or missing. **The three stores shared two cores**, and the pilots four. Other work kept the machine at a load of 45 to 250, and took part of those cores.
So the stores' CPU for each upload says more than the times. Each row is one run.

| Load | Times the brief's | Stored | The last after | CPU for each | Most descriptors, memory of a store |
|---|---|---|---|---|---|
| 200 pilots, 40 uploads each | 10, at 694 a second | All | 10 s | 2.5 ms | 590, 0.2 GB |
| Before: 2,000 at once | 0.1 | All | 14 s | 14 ms | 4,500, 0.5 GB |
| Before: 20,000 at once | 1 | 63% | Given up at 120 s | 14 ms | 19,100, 1.5 GB |
| The same, on a quieter machine | 1 | All | 118 s | 10 ms | Its limit of 20,000, 1.7 GB |
| After: 20,000 at once | 1 | All | 55 s | 4.6 ms | 9,700, 0.8 GB |
| The same, with a million objects on each store, just restarted, and one killed at the peak | 1 | All | 63 s | 6.2 ms | 10,000, 0.9 GB |
| 8,000, and one store's syncs take 200 ms throughout | 0.4 | All | 24 s | 5.6 ms | 7,100, 0.6 GB |
| 6,000, with a limit of 1,500 descriptors, and one store killed | 0.3 | All | 72 s | 7.2 ms | 1,500, 0.2 GB |
| 80,000 at once, with a median of 3 kB | 4 | 47% | Given up at 6 minutes | 8.6 ms | 14,700, 0.7 GB |
| Before: 500 outputs of 3 MB at once | | All | 29 s | 110 ms | 1,900, 0.4 GB |
| After | | All | 15 s | 52 ms | 1,100, 0.3 GB |

**What gave way first** was the processor, spent on handshakes that came too late, and at a tenth of the brief's peak. Descriptors came next. No disk was a limit, and no store died. After every run one more upload went through, within 6 s before the fix and 1 s after it.

**Four times the peak did not finish on that machine.** The 80,000 went at a steady 100 a second, with under one core in all left for the three stores, and the run was ended. That is a slowing. At that cost they need 690 CPU seconds, which is under a minute for three stores of eight cores, by arithmetic only.

## On a quiet machine

These ran on a quiet machine of 32 cores, with a limit of 20,000 open files. The driver was that of `35a6eb28`, and `TESS_TEST_PROGRAM` named the stores' build. Each row is one run, and every output was stored and read back.

| Build | Flags | Half; the last stored after | CPU for each | Most descriptors, memory of a store |
|---|---|---|---|---|
| 0.9.0 | `-pilots 20000 -store-cores 0,1` | 56; 85 s | 8.5 ms | 19,800, 1.7 GB |
| `35a6eb28` | The same | 18; 32 s | 3.1 ms | 9,000, 0.7 GB |
| `35a6eb28` | The same | 20; 36 s | 3.4 ms | 9,000, 0.7 GB |
| `35a6eb28` | `-pilots 80000 -median 3000 -store-cores 0-23 -give-up 100s` | 21; 32 s | 4.4 ms | Its limit of 20,000, 1.5 GB |

**So four times the brief's peak finishes,** with 24 cores for the three stores. All three then reached their limit on open files, and put off repairs. One more upload afterwards took 0.01 s.

## What was tried, at 20,000

| Build | Stored within 120 s | CPU for each |
|---|---|---|
| Unchanged | 12,550 | 14 ms |
| Small copies share 256 connections to each store | 8,043 | 19 ms |
| And a new caller is accepted only after what is ready to run | 12,796 | 11 ms |
| And a crowd's callers are turned away after half a patience | 20,000, in 55 s | 4.6 ms |

The first guess was that the stores' own connections were the trouble, and that gained nothing by itself. Accepting slowly only moved the crowd into the kernel's queue. There each caller was served in order, and so just as it gave up.
Serving the newest first would do as well as turning the oldest away, but needs a descriptor for each that waits. The last rule was not measured without the other two. See [the bugs](bugs/8720-8724-a-crowd-of-uploads.md).

## What is left

- A large upload needs a file and a connection to another store, beside its own. A server keeps only an eighth of its descriptors for such things. With a limit of 1,500, repairs failed for lack of them and were put off. The unit in `deploy/` allows a million.
- Nothing bounds the uploads that a store has under way. Thousands of large ones at once were not run, for lack of disk.
- A run with two million objects was ended by its own time limit, most of which went on filling the stores. [Repair](store-repair.md) has been measured with 14 million.
- Whether the third copies caught up after a crowd was not checked.
