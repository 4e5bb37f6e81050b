# Where a cache breaks

The question was at what load a real cache stops serving, what gives way first, and whether it recovers.

**The brief's load.** 20,000 pilots come online in one region and miss on one dataset. Files are shared out among the caches, so each pilot soon has a connection to every cache.
One cache therefore has 20,000 connections however many there are, and behind 10 Gb/s a region of two caches fetches 625 MB/s with each. Four times that is 80,000 connections.

**The driver** is `tessbench cache limits`. Each pilot has its own client and connection, starts at once, and reads ranges of 64 KiB from 1 GiB of cold files, by Zipf's law with an exponent of 1.1. Every byte is compared. The lease is the default.

**What these runs cannot show.** The machine allowed a process 20,000 open files, the driver included, so no run had over 16,000 pilots. Higher multiples were imitated by lowering the cache's limit, which says nothing of memory or processor time there.
The cache and the origin shared four cores, and the machine's load was 50 to 160 on 32 cores. The driver was starved too: its probes of an idle origin took up to 35 s. So the times below are upper bounds, and only the counts compare well. Each is one run.

| Load | Before | After |
|---|---|---|
| 8,000 pilots (0.4 of the brief), 50 MB/s | Ends in 15 s, with 14,900 open files and 0.96 GB | |
| 16,000 pilots (0.8), 125 MB/s | Reaches 20,000 open files. 92 reads of 64,000 have not ended after 60 s. 2.8 GB, 90 s of CPU | All end in 55 s. 17,500 open files, 1.1 GB, 60 s of CPU |
| 8,000 pilots on 2,000 open files, as 80,000 are on 20,000 | **Collapse:** 31,012 reads of 32,000 have not ended after 60 s, and no probe is answered | All end in 34 s |
| 16,000 pilots on 4,000 open files, and the cache killed at the peak | | 693 reads of 32,000 have not ended after 90 s, and none has failed |
| 9,000 pilots on 2,250 open files, and the cache killed at the peak, when the machine's load had fallen to 40 | | All end in 11 s |
| 8,000 pilots, and the cache killed at the peak | Ends in 30 s | |
| 8,000 pilots on 20,000 files of 4 KiB | Ends in 19 s, with 14,400 open files | |
| 8,000 pilots behind 2 MB/s | Ends in 34.5 s, where the link needs about 33 | |
| 6,000 pilots, and a cache of a fifth of the data | **Collapse:** 15,015 reads of 24,000 have not ended after 60 s. 98 s of CPU | All end in 9 s. 20 s of CPU |

A second run with 16,000 pilots and a kill is left out: the driver ran out of its own open files, and could not start the cache again.
In the others, no read gave a wrong byte or an error. After each load a new cold read took under 0.1 s, except after the two collapses, when it took 2.4 and 7.2 s.

## What gave way

1. **Open files,** at about half of the brief's load under a limit of 20,000, since a reader took two and a waiting run a third ([8700](bugs/8700-callers-took-every-open-file.md)). The systemd unit allows a million, so this hit only caches that were started otherwise.
2. **Room,** with any crowd whose open files add up to more than the cache ([8701](bugs/8701-crowd-waited-for-itself.md)).
3. **Processor time** is next. A pilot's handshake and four reads cost the cache about 3.7 ms, so 80,000 would need 300 s of one core, and about 5 GB at 66 kB each. That is arithmetic, and was not run. Threads never passed 54.

## What the limit on connections costs

On a quiet machine of 32 cores, `35a6eb28` ran `tessbench cache serve --servers tess --cores 1 --readers 16 --data 1GiB --duration 2s --repeats 1` three times. It served ranges of 64 KiB at 0.72, 0.72 and 0.81 GB/s, and no damaged block.
Release 0.9 had served 0.69 on another day, so no slowing shows where a cost for each request would show most. This is no paired comparison: the new driver makes a grid in a format that 0.9.0 refuses, so each release needs its own. We did not keep the figures of the larger reads.

## What is not known

A new connection from another cache waits in the same queue as the pilots', so a full door could make a cache seem gone to a peer that has just started. Regions of several caches were not loaded.
A pilot sets aside half a megabyte for each read that waits, which is what limited the driver.
