# Sealed blocks: encrypt once, not for every reader

## The problem

The cache had to be twice as fast as XCache with `pfc.cschk`, the only peer that does not serve a damaged block, while data stays
private and verified. The first cache (385ef23) served its block protocol over plain HTTPS with a CRC-32C check. It spent 1.3 s of
processor time a GB, which held 4 cores to about 3 GB/s, and on 64 KiB ranges it was no faster than the peer.

## Options

`tessbench cache serve --data 1GiB --duration 2s` on an otherwise idle 32-core AMD EPYC virtual machine: GB/s on 4 cores, median and range of three runs.
The two groups were measured on different machines of that type, so compare within a group.

| Design | Commit | Whole files | 1 MiB | 64 KiB |
|---|---|---|---|---|
| XCache with `pfc.cschk` | | 1.86 (1.62 to 1.89) | 1.77 (1.61 to 1.78) | 1.02 (0.91 to 1.04) |
| HTTPS, plain blocks on disk | 385ef23 | 2.71 (2.55 to 3.17) | 3.01 (2.94 to 3.11) | 1.03 (1.02 to 1.07) |
| **Sealed: read, check, write** | e9b1837 | 5.77 (5.42 to 6.57) | 5.80 (5.72 to 6.30) | 3.31 (3.05 to 3.39) |
| | | | | |
| **Sealed: read, check, write** | a5c1b95, calling `Send` | 6.19 (5.94 to 6.49) | 5.97 (5.63 to 6.05) | 2.98 (2.97 to 3.14) |
| Sealed: read, check, `sendfile` | a5c1b95 | 7.72 (7.54 to 7.98) | 6.00 (5.90 to 6.32) | 2.44 (2.42 to 2.46) |
| Sealed: check through `mmap`, `sendfile` | 810a415 | 8.72 (8.44 to 9.10) | 6.36 (6.09 to 6.61) | 2.55 (2.42 to 2.63) |

Sealing changed two things at once: no encryption for each reader, and a binary request on a kept connection in place of HTTP.
Their shares were not measured apart. Readers got cheaper too (6.5 to 2.3 s a GB on 64 KiB ranges), though they still decrypt and prove every block.

Kernel TLS was not built: it still encrypts for each reader, and Go's TLS does not hand over its keys.

## Choice

Sealed, with an ordinary write. The plan was `sendfile`, and the guess was that it would double the rate again. It gave a quarter more on whole
files, nothing on 1 MiB ranges, and a fifth less on 64 KiB ones, where the reply's first message needs a system call of its own. With `mmap` as
well, whole files gained 40%. Against that:

- `sendfile` sends the page cache as it is later, not the bytes that were checked. The reader would still catch a change, but "no damaged block leaves a cache" would stop being exact.
- A mapping turns a bad sector into `SIGBUS`, counts the cache's content as its memory, and needs page tables of 0.2% of what is read: 100 GB for 50 TB. The experiment handled none of these.
- At 1.5 GB/s a core, nine cores fill a 100 Gb/s port.

A profile of 64 KiB reads shows what is left: 34% in the socket write, 18% in the file read, 12% in reading the request, 9% opening and closing
the segment, 6% checking the token and 5% in the CRC. An open-file cache could save that 9%, and was left out.

## What it costs

A protocol of our own, in which replies travel beside TLS on its socket, under a key that the TLS session exports. It is about 700 lines, on the
standard library's AES-GCM. An onlooker can see that two readers got the same block, and a file's key does not expire. The last section lists these limits.

## Also tried

Asking the kernel to read 8 MiB ahead of a reader (4118eae). On a busy machine it seemed to give a quarter more for one reader of a file on disk. On an idle
one it gave 1.06 GB/s (1.03 to 1.11) against 1.02 (1.00 to 1.14), and was removed. That disk's own read-ahead is 8 MiB; one with Linux's usual 128 KiB was not tried.

## One reader

That experiment had looked in the wrong place. Plain 256 KiB reads through the page cache get 3.5 GB/s from the disk, and one reader of a file *in memory* got only 1.3 to 1.8,
depending on the machine. Each end did its steps in turn on one core, at 0.45 to 0.85 s a GB.

GB/s to one reader, median and range of three runs. The groups were measured apart, the first two beside other work, so compare within a group.

| Design | From memory | From disk | Processor seconds a GB: cache, reader |
|---|---|---|---|
| One core at each end | 1.55 (1.24 to 1.87) | | 0.56, 0.70 |
| The reader opens each block in a goroutine of its own (not committed) | 1.30 (1.29 to 1.61) | | 0.76, 1.38 |
| The reader opens batches of four, six at a time (not committed) | 1.68 (1.55 to 1.79) | | 0.63, 0.93 |
| The same with batches of two, four at a time (not committed) | 1.93 (1.69 to 2.33) | | 0.54, 1.02 |
| | | | |
| One core at each end | 1.67 (1.57 to 1.73) | | 0.55, 0.65 |
| **Batches of four, and the cache reads while it sends** (f022a55) | 2.29 (2.16 to 2.31) | | 0.77, 0.83 |
| | | | |
| One core at each end (2405c8d) | 1.27 (1.18 to 1.34) | 1.00 (0.95 to 1.01) | 0.61, 0.85 |
| **Batches of four, and the cache reads while it sends** (0e30d3d) | 1.47 (1.32 to 1.52) | 1.19 (0.99 to 1.47) | 0.83, 1.17 |

The guess was that this would reach the disk's speed. It gave a sixth to a third more, for about a third more processor time, so it is used only while a process has few long
replies. Batches of four were chosen before the first group's figures were in, and those cannot tell them from batches of two. We kept it because a job's slot stands idle while its input is copied.
What limits it now was not profiled; we suspect the one socket. Several connections for one read were not built. A job reads 2.4 MB/s on average, and sixteen readers already get about what the disk gives.

The use of several cores for one reply was [later removed](byte-path.md).

## The exact rules in release 0.7

Blocks are encrypted once, as they are stored, with AES-128-GCM under a key for each file and cache. A reader sends its requests and
tokens inside TLS. The replies come beside TLS on the same connection: the file's key, sealed under a key exported from the TLS
session, and then the blocks as they lie on disk. Origins, stores and lenders answer caches over ordinary HTTPS.

- An onlooker sees sizes, and can tell when two readers get the same block from one cache.
- Someone who has once been allowed to read a file could decrypt that file's blocks if they later tap the same cache's traffic.
- The keys derive from `secret.v1` on each disk, so this does not protect a stolen disk.
- A proxy on the way must pass bytes, as `CONNECT` does. One that inspects TLS breaks the connection.
