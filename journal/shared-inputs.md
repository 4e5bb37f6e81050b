# One copy of an input for a machine

## The problem

Each job fetched its own copy of each input. Eight jobs over two 2 GB files, on two pilots, moved 16 GB. A job also began on all its files at once, four at a time, so its first step
waited behind files that it might later give up, and 1,000 slots that started together stalled for about 8 s.

## Sharing

The pilot fetches a file once, and jobs get hard links to it. The fetch belongs to no job, and ends when the last one lets go. Without isolation a program could write through its link,
so nothing is shared there. Sharing alone helps only jobs that overlap, so an unused file stays for a minute, in disk space that no job was promised. Replays turn that off: their files are
so small that a pilot would become a cache.

Eight `cksum` jobs, warm, two pilots, every answer checked. One run each, on 32 cores with a load of 58 to 135, so only the bytes can be trusted.

| Slots a pilot | | Moved | Wall |
|---|---|---|---|
| 4 | The last release | 16 GB | 25 s |
| 4 | Shared | 4 GB | 3.4 s |
| 1 | The last release | 16 GB | 12 s |
| 1 | Shared, but not kept | 16 GB | 19 s |
| 1 | Shared and kept | 8 GB | 20 s |

The last two ran at twice the load of the third. In the last, the jobs that found their file took 0.5 to 1 s, and two fetches took 11 and 12 s.

## Order

A step's own input is fetched first and alone. Then comes the next, and a second if both are small. The first design gave files shares of a 64 MB window and looked eight ahead; ordering
the next only once the current has arrived does the same with no window. The first input is also ordered before the job waits for its cores, which helps only when the leader binds a job to
a machine that is still busy. Neither was measured by itself.

## One large file

Time stalled on one warm 2 GB file over loopback, and the pilot's CPU. Three runs each, in turn, at a load of about 65.

| | Stalled | CPU |
|---|---|---|
| One stream, checksummed and read back | 3.0 to 3.2 s | 4.7 to 4.9 s |
| Not read back | 2.2 to 2.5 s | 3.7 to 3.9 s |
| And four ranges at a time | 2.0 to 3.2 s | 4.3 to 6.4 s |
| **And `fallocate` first** | 1.2 to 2.2 s | 3.8 to 4.6 s |
| `dd` of zeros to the same disk's page cache | 0.7 to 0.9 s, and once 4.0 | |

The read-back closed the moment between writing a file and stamping it, in which something else could change it. A file made with `O_TMPFILE` has no name then, so there is no such moment.
Four ranges gained nothing at first, which was a surprise. Writes to one file take turns, and presumably allocating blocks made each turn long. The limit is that one writer, at 2.5 GB/s; the
median is 1.3 GB/s, about what a 10 Gb/s network brings.

## The exact rules in release 0.7

By default each input is fetched whole, and verified, before the step that needs it. The next input arrives while that step runs.
Jobs on one machine share one copy of a file, which stays for a minute after the last of them.
If an input, a save, software, an image or a sent file changes on the machine's disk, nothing made from it is kept, and the job runs again at no cost in tries.

A job whose read gets nothing for ten leases (at least a minute), and for as long as its unsaved work took, gives up its slot, at no cost in tries.
It waits in the queue until all its inputs are in a cache. If no cache can hold them, it starts again when there is a slot,
and gives that up in the same way, after a quarter of its earlier waits if that is longer. After `max_wait` in all, or 32 times, it keeps the slot.
A job whose sent files, software or image do not come gives up its slot in the same way, and tries another host, and after three at one site another site.
