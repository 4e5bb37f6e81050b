# Plain blocks, encrypted once

## The problem

[Sealed blocks](sealed-blocks.md) were encrypted as they were stored, so that serving needed no AES. Release 0.8 gave each reply a key of its own, since a file's key never expired.
From then on a cache decrypted and encrypted every byte that it served, which a model reviewer found to be half of its profile. The disk's encryption protected nothing, because its secret lay beside it.

## Options

The first three rows are that reviewer's trials, on one core of a Xeon with 16 readers.

| Design | Whole files, GB/s | 64 KiB ranges | Verdict |
|---|---|---|---|
| Release 0.8 | 1.29 | 0.94 | |
| Plain blocks, ordinary TLS | 1.47 | 1.07 | Readers pay 22% more. Pilots of 0.8 need our protocol through an upgrade, so this would add a second and delete none. |
| **Plain blocks, a key for each reply** | 1.77 | 1.24 | Chosen. It is a fifth faster than TLS, and the wire does not change. |
| AES-CTR, since the reader proves every block anyway | | | Not built. It saves about 0.13 s/GB, and needs a second version of the protocol and an argument of our own that it is safe. |

## How old blocks are kept

A plain record has the length of a sealed one, with zeros where the MACs go. So the index and the segments' layout did not change, both kinds may lie in one segment, and a reply is encrypted in place.
The gaps cost 0.2% of the disk. A migration at the first start would have rewritten up to 64 TB on each cache, and a flag for each segment would have needed a new index.

One function makes whatever was read plain, so nothing above the disk knows of keys or wide records any more. That deleted three places that sealed records again:
for a file that is spread over disks, for a copy on flash, and for part of a wide block. Old records cost what they did until they are evicted.

## What it gains

`tessbench cache serve --servers tess --cores 1 --readers 8 --data 512MiB --duration 2s --dir /dev/shm`, on a busy Xeon VM, with the builds in turn. These are the cache's CPU seconds for a GB, in both runs.

| | Before | After |
|---|---|---|
| Whole files | 1.19, 1.14 | 0.81, 0.84 |
| 1 MiB ranges | 1.22, 1.28 | 0.89, 0.87 |
| 64 KiB ranges | 1.66, 1.96 | 1.24, 1.14 |

## Beside the peers

Release 0.8.0 and `c5130757` ran in turn on a quiet 32-core VM with AMD EPYC cores, each followed by XRootD 5.9.2 and nginx 1.22.1. [Performance](../docs/reference/performance.md#caches-and-stores) has the rates.
The command was `tessbench cache serve --servers tess,xcache-checking,nginx --cores 1 --readers 16 --data 1GiB --duration 2s --repeats 1`. This is tess's rate over that of checking XCache in the same run, where the aim is 2.

| | 0.8.0 | `c5130757` |
|---|---|---|
| Whole files | 1.99, 2.21, 1.87 | 2.76, 2.12, 2.44 |
| 64 KiB ranges | 2.47, 2.65, 2.85 | 3.20, 3.28, 2.91 |
| The same, unaligned | 2.41, 2.38, 2.48 | 3.28, 3.19, 2.71 |

Each server's files were compared with the archive before the timing. Then a byte was changed in every file on its disk: tess and XCache served no wrong file, and nginx served all 16 wrong.

The aim is met here, but much of that is the machine. The median gain over 0.8.0 is 27% for whole files and 13% for 64 KiB ranges.
The aim was set on a Xeon, where checking XCache served whole files at 1.01 GB/s and 0.8.0 at only 1.3 times that. The trial's 1.77 GB/s would miss it there, and the final code has not run beside the peers on a quiet Xeon.

## What stands in the way

For whole files, 52% of the profile is the kernel's reading and sending, 31% is AES-GCM and 7% the checksum. All else is under 10%, so this is within 1.1 of the passes that it must make.
For 64 KiB ranges those are 46%, 25% and 5%, which is 1.3 of them; the rest is the request, its token and opening the segment.
Go's AES-GCM does not use the vector instructions that make OpenSSL's four times as fast, and this kernel has no TLS. Either would gain a quarter.
