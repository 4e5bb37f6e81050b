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

**Not reached: `--send`.** 300 MB of new bytes, with the stores apart too, took 10.4 s (10.0 to 10.7). They go as 19 objects of 16 MB at once, on some 170 connections that all stay in
slow start and send small packets. The delaying tool then had one writer, and on a busy machine its round trip rose to 400 ms, so part of that time may be the tool's. It now has 16; the figure has not been taken again on an idle machine.
I also built a second copy that follows the upload on the disk, so that it never holds it up, with no late lanes for uploads under 64 MB. On a very busy machine that gave 11.1 and 12.8 s against 12.7 and 12.4, and it was not kept.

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
