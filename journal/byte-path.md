# Processor time on the way from an origin to a job

## The problem

An independent model tester measured 0.37, 2.2, 1.4 and 1.3 processor seconds a GB for serving, filling, the origin and the pilot, on a Xeon, against limits of 0.2, 0.85, 0.7 and 0.75.
The aim was 1.4 times those limits, and one cache that fills 25 Gb/s across 150 ms. **Filling, the origin and the link all miss.**

## The limits here

These runs were on AMD EPYC virtual machines, whose kernels cost about three times as much for each byte, so the limits were measured again, on a busy one. Sixteen pairs of bare processes moved 256 KiB at a time over loopback, between files in memory.

| Pass | s/GB |
|---|---|
| Read and send | 0.63 |
| Receive | 0.37 |
| Receive and write | 1.36 |
| BLAKE3 | 0.25 |
| AES-GCM, by OpenSSL | 0.08 |
| AES-GCM, by Go | 0.33 |

## What was measured

`tessbench cache cost --data 2GiB --readers 16 --cores 20 --dir /dev/shm` on an idle machine, so everything shares 12 cores. Seconds for each GB that readers wanted: median and range of three runs in turn. Before is 1212e71f.

| | Before | After | Limit | After, over the limit |
|---|---|---|---|---|
| Serving | 0.69 (0.67 to 0.76) | 0.77 (0.76 to 0.81) | 0.63 | 1.2 |
| Filling, and serving it once | 4.6 (4.2 to 4.9) | 4.6 (4.6 to 4.7) | 2.4 | 1.9 |
| Origin | 2.6 (2.2 to 2.7) | 1.9 (1.9 to 2.0) | 0.96 | 1.9 |
| Reader, writing nothing | 1.03 (1.00 to 1.11) | 0.96 (0.92 to 0.97) | 0.70 | 1.4 |
| Baskets of 40 kB: serving | 4.3 (4.3 to 4.6) | 3.6 (3.4 to 3.8) | | |
| Filling and serving | 34 (33 to 38) | 23 (22 to 23) | | |
| Origin | 21 (21 to 22) | 14 (14 to 15) | | |

That build still made [sweeps](cache-disks.md) on every disk. Without them, `tessbench cache serve` costs 0.63 (0.61 to 0.72) for whole files against 0.64 (0.61 to 0.71) before, so serving is unchanged.
Unaligned ranges of 64 KiB fell from 2.0 to 1.4.

## The changes

[Smaller blocks](small-blocks.md) came with batches at the reader. By themselves, on a busy machine, they took the reader from 0.80 to 0.71, filling from 3.9 to 4.2, the origin from 2.0 to 2.3, and cold baskets from 25 to 17.
The rest were timed only together, but each has its own count of system calls for a GB:

| Change | Calls before | After |
|---|---|---|
| The origin gathers TLS records, which Go writes one at a time | 77,000 writes | 6,000 |
| It reads ahead in the tree | 70,000 reads | 26,000 |
| The cache reads a reply and writes its disk 256 KiB at a time. HTTP/2 answers each read with a message. | 81,000 writes | 13,000 |

The guess was that the last would halve filling. It only paid for the smaller blocks.

A cache also asked two former owners for every run, which tripled the requests for a file's columns. It now asks once a second whether they have any of the file. That was not timed.

A lone long reply no longer takes several cores, which cost a third more processor time. One reader gets 1.26 GB/s (1.11 to 1.29) from disk, against 1.35 (0.65 to 1.40).

## What bounds each miss

A profile of filling has 24% in the kernel's allocating and writing of pages, 19% in serving, 15% in two passes of Go's AES, 12% in copies, mostly through HTTP/2, and 4% in BLAKE3. Waking threads, which overlaps those, is over 10%.
The origin has 22% in AES, 12% in BLAKE3, 8% in copies and 15% in waking threads.

| Not done | Would save | Why not |
|---|---|---|
| AES-GCM in our own vector assembly | 0.25 at the reader and in filling | Go has none yet, we found no library, and cryptography of our own is a poor trade for a thousandth of a night's cores. |
| AES-CTR, leaving integrity to BLAKE3 | 0.13 | It drops a check. |
| The kernel's TLS | | This kernel has none. |
| A link protocol of our own, in which the origin seals records under the cache's key | Perhaps a third of filling | It must redo what HTTP/2 does for many runs on a connection. |
| Many runs in one request | Most of what baskets cost above whole files | It is the largest gain left. An origin must then still read a request's runs side by side, or a remote archive's latency would close the window. |

## 25 Gb/s across 150 ms

`tessbench cache fill --link-rates 3125000000`, with files of 8 s and a limit of 75 s, on an idle machine of 32 cores. That is real TCP with packets of 64 KiB, seven readers, and a cache in memory.
No run finished, so these are the link's usual rates for a second once it had opened. One run each.

| | Gb/s | Connections |
|---|---|---|
| Before | 6 to 8 | 250 to 320 |
| **After** | 10 to 12 | 280 to 330 |
| With runs of 1 MiB, not 4, so that each connection always has the next | 8 to 11, with long dips | 300 to 415 |

That is the 1.4 GB/s at which a cache filled over loopback on 12 cores, there were under 100 retransmissions, and some 20 threads were runnable. So we take processor time for the bound, and not the window:
25 Gb/s would take 14 cores in the cache and 6 in the origin. The one goroutine that carries the link's packets was not ruled out. Reaching that rate also took 20 s, with stalls that we did not explain.

Slower links are as they were: 0.96 of 12.5 MB/s and 0.97 of 125 MB/s for a reader, and 0.95 for staging.

## Beside release 0.6

The same `tessbench cache cost`, with that part copied into the release's benchmark, on a quiet machine. Three runs of each in turn, in s/GB.

| | `8729a955` | Release 0.6 | Over the limit here | Over the Xeon's limit |
|---|---|---|---|---|
| Serving | 0.63 (0.60 to 0.63) | 0.53 (0.52 to 0.53) | 1.0 | 3.1 |
| Filling, and serving it once | 3.9 (3.8 to 4.0) | 3.5 (3.4 to 3.6) | 1.6 | 4.6 |
| Origin | 1.63 (1.50 to 1.64) | 1.89 (1.81 to 1.90) | 1.7 | 2.3 |
| Reader of cold files, writing nothing | 0.94 (0.87 to 0.96) | 0.89 (0.84 to 0.96) | 1.3 | |
| Baskets: serving | 3.0 (2.9 to 3.0) | 3.4 (3.3 to 3.5) | | |
| Filling and serving | 18 (18 to 19) | 26 (26 to 28) | | |
| Origin | 12 (11 to 12) | 16 (15 to 17) | | |

The limits here came from a busy machine and are generous: the release serves for less than one of them. Filling and the origin still miss, and a new profile showed the same passes as above, with nothing cheap to remove.
**Whole files cost a fifth more to serve than in the release, and a tenth more to fill.** Four times as many blocks are the likely cause, which was not isolated.
`tessbench cache serve` agrees: 4.9 GB/s against 5.7, though there the release ran afterwards and not in turn, and the host was busy for a part of the time.
