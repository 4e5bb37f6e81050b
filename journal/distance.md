# Moving bytes across 150 ms

## The problem

A 300 MB output crossed 150 ms at 12 MB/s, and so did its `get`, where 16 plain streams get over 100. The matchmakers' log crossed at 6 MB/s.
The replays had shown neither, because their links are a delaying proxy, and a proxy acknowledges at once: each TCP connection sees no distance.

`internal/bench/distance` delays packets themselves, in a network namespace. With it the limits are plain:

- Linux lets a connection's send buffer grow to 4 MB, of which under 3 MB is in flight: 18 to 19 MB/s at 150 ms. Only root can raise that.
- A new connection needs about 8 round trips to get there. So 16 plain streams take 2.4 s for 300 MB, 127 MB/s, and half of that is the start.
- A store made the second copy only after the first had ended, which halves any rate if the stores are apart.
- Go's HTTP/2 server allows 1 MB in flight: 6.7 MB/s.

## Options for a transfer

| Option | For | Against |
|---|---|---|
| Ranges, each a request written at its offset | The usual way, and nothing waits for order | Hashes, resuming, the second copy and sources that are pipes all want bytes in order. Each of upload, copy, fetch and snapshot would need its own code. |
| Chunk *i* on connection *i* mod *n* | No state in the server for a fetch | Runs at *n* times the slowest connection, and cannot start until all are open |
| QUIC | One connection, with buffers of our own | UDP does not pass the sites' HTTP proxies |
| **Numbered frames, taken by whichever connection has room** | An `http.RoundTripper` and a handler's wrapper, so callers see one request. Connections join when they are ready, or never. | Frames wait in memory for order: 16 MB a transfer, 256 MB a process |

Only the last was built (`internal/data/stripe`). It needs no negotiation beforehand: an upload begins as a plain request and moves to its lanes when the
server offers, so the first release's stores get a plain upload.

## Results

MB/s on new connections, on an idle 32-core machine with BBR; median and range of 3 runs. An upload includes hashing, both copies and both fsyncs.

| | 16 plain streams | Fetch | Upload | Upload, stores 150 ms apart too |
|---|---|---|---|---|
| 8 MB | 7.0 | 6.1 | 5.6 (5.5 to 5.6) | 3.7 |
| 300 MB | 127 | 134 (133 to 134) | 120 (119 to 120) | 90 (84 to 91) |
| 2 GB | 252 | 358 (238 to 359) | 303 (301 to 303) | 252 (248 to 260) |
| 300 MB before, one run on a busy machine | 124 | 18 | | 9 |

An earlier set of three had one upload of 101. With the stores apart the bytes cross 300 ms, and the second leg starts about 4 round trips after the first, which is the difference.
A real `tess get` of 300 MB takes 2.3 s. With no distance, four uploads of 64 MiB at once went from 758 MB/s (435 to 786) to 1,280 (765 to 1,346), since the copies overlap.
Uploads of 200 bytes went from 15,300 a second to 13,600. The hashing library changed between the two builds as well, and the causes were not separated.

**`--send` at first.** 300 MB of new bytes, with the stores apart too, took 10.4 s (10.0 to 10.7). They go as 19 objects of 16 MB at once, on some 170 connections that all stay in
slow start and send small packets. The delaying tool then had one writer, and on a busy machine its round trip rose to 400 ms, so part of that time may be the tool's. It now has 16; the figure has not been taken again on an idle machine.
I also built a second copy that follows the upload on the disk, so that it never holds it up, with no late lanes for uploads under 64 MB. On a very busy machine that gave 11.1 and 12.8 s against 12.7 and 12.4, and it was not kept.

**Most of that gap was the measurement.** The 10.4 s were a whole command, and the 2.4 s a call inside a benchmark, delayed in both directions. I had no script for the first, so I wrote `internal/bench/distance/send`, which delays
one user's packets as `edit` does. In it a plain `dataset upload` took 5 to 12 s too, and with one pack `--send` got slower. `ss` showed why: the way back was the loopback device, whose 64 KB packet size seems to make the kernel
give a new connection its whole send buffer. Each lane took 3.6 MB of frames at once, the slowest held up the reordering, and the others' receive windows never opened. With 1,500 bytes both ways that went. 300 MB on 4 cores, in seconds:

| | `dataset upload` | `--send` | Both, with the stores apart |
|---|---|---|---|
| 19 packs, unequal packet sizes | 5.3 to 11.6 | 5.4 to 5.7 | |
| 19 packs | 3.3, 3.3, 3.4 | 4.7, 4.8, 5.1 | 3.9 to 4.3; 6.7, 6.8, 6.8 |
| 1 pack, which is compressed on one core before any byte leaves | 3.3, 3.3 | 4.2, 4.5 | 3.7, 3.9; 5.1, 5.2 |
| **3 packs** (kept), which have all 64 lanes between them | 3.3, 3.4, 3.4 | 4.0, 4.4, 4.5 | 3.7 to 3.9; 5.2, 5.9, 6.4 |

So fewer packs gain 0.4 s, and 0.9 s with the stores apart. Packs now grow to 128 MB before there are more than three, which is the size that an environment of 3 GB already had. Of the second that is left, 0.6 s is four round trips:
finding packs, logging them, and reserving and storing the index. The rest is cutting, compressing and hashing. Only random bytes were timed, and not a pilot's fetch of the larger packs.

`tcp_notsent_lowat` of 512 KB also cured the unequal sizes (3.4 s for the upload). It was not kept, since the real cases that I feared did not need it: without it, 9,000-byte packets gave 3.5 s, and a `tcp_wmem` of 64 MB 3.5 and 3.6 s.

## What was tried

- **16, 24, 32 and 48 lanes,** on a busy machine: with 16, fetches ran at 112 to 120 MB/s and uploads at 92 to 97; with 24, at 115 to 133 and 101 to 108. 32 and 48 were no better, within much noise. TLS and the offer cost
  two round trips that plain streams do not pay, and the 8 further lanes win those back.
- **`TCP_NOTSENT_LOWAT` of 128 KB,** so that a slow lane holds fewer frames: fetch 134 against 129 MB/s, upload 121 against 118, stores apart 78 against 89. Not kept.
- **128 MB for reordering in place of 16:** 132, 122 and 91 against 129, 118 and 89. Not worth eight times the memory.
- Starting the disk's writeback every 8 MB was not measured by itself. It takes the final fsync, 0.6 s for 300 MB at this disk's 480 MB/s, out of a transfer of 2.5 s.

Wrong guesses. I blamed BBR for uploads of 9 to 30 MB/s, and spent two sweeps on it. Most of that was the measuring tool allocating a buffer for each packet, on a virtual machine where fresh
memory is very slow. The rest was a bug of mine: when a survey began during an upload, the store sent the whole second copy again. It now asks first.

## The log

| Across 150 ms, one run each | Log | A new member joins with 300 MB of state |
|---|---|---|
| Window of 1 MB | 6.3 MB/s | 48 s |
| Window of 16 MB, and snapshots striped | 19.1 MB/s | 7.3 s |

The log is now at the kernel's limit for one connection. It is not striped: a frame waits until it is full, and a commit must not. The window alone would have given a snapshot 16 s.
A larger window puts up to 4 MB of entries ahead of a heartbeat in the socket, so entries now have a connection of their own.

```sh
go build -o distance ./internal/bench/distance
./distance go test -run xxx -bench Distance -benchtime 1x ./internal/data/store ./internal/control/matchmaker
```
