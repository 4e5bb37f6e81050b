# Turns at the disk

## The problem

Each read that waits in the kernel holds a thread, and Go aborts at 10,000. In an independent model tester's run, 4,500 readers of a slow disk took a cache to 8,651. Each call also waited behind all the others, so the cache took its disk for hung and stepped aside.
Readers hear no heartbeat during a call, so they gave up and asked again, which added threads.

## The change

A call takes one of 64 turns, or twice the cores. A reader that finds none starts its heartbeats and waits in order, before it takes a buffer. Writes have turns of their own, so a crowd does not idle the link.

The disk was ext4 on a model of 150 seeks a second and 200 MB/s, holding 4 GB. 4,500 readers took ranges of 1.5 MiB for 45 s, in two runs of each build.

| | Before | After |
|---|---|---|
| Threads | 4,468 and 4,485 | 78 and 79 |
| Stepped aside | In both runs | In neither |
| From the disk | 32.8 MB/s | 32.1 MB/s |
| To the readers | 27.4 MB/s | 23.5 MB/s |
| 64 readers of the page cache, CPU s/GB (median of 9, and range) | 0.540 (0.521 to 0.601) | 0.546 (0.514 to 0.575) |

The warm path costs the same. Its rate varied from 2.5 to 9.9 GB/s for both builds, since the machine was shared.
The readers of the slow disk got 14% less of the same disk traffic. My guess is that the kernel's read-ahead for 4,500 readers in strict rotation is still unread when the run ends; I did not check it.

## What was left out

- **Long sweeps.** Reading 8 MiB for each turn gave the tester 95 MB/s on that disk. That is a matter of speed, and [came later](cache-disks.md).
- **Letting warm blocks pass the queue.** `RWF_NOWAIT` would tell them, but it starts read-ahead that no turn bounds, not every file system has it, and `open` can block too. So under such a crowd a warm read waits with the rest.

## The same kind elsewhere

Stores had no bound on reads or on the writes of large objects, and origins none on the spool, the trees or a directory. All take turns now. A directory has 2,048, since a file on tape holds one for minutes and must hold up no other. The origin's turns have no test of their own, and listings of a directory take none.

The cache's test once counted 66 readers in the kernel. It counts the whole process's goroutines, and ran beside two tests that hang a read of another cache on purpose. It now runs before they start.
