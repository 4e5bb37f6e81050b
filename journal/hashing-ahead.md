# Hashing ahead of need

A file with no checksum gets its hash only from copies that all agree, so its first read needs every origin that has had it. `dataset add` compared at most 4 GiB.
With one of two origins gone, no job started over an unread folder of 5 GiB.

| Option | Outcome |
|---|---|
| Drain an origin that has long been silent | Rejected: a stale mirror would name a file's bytes, by a clock. |
| Compare the adler32s that the two servers keep | Rejected on paper. It reads nothing, but a kept checksum may be of an old version, and folders and S3 have none. Archives that keep them mostly have Rucio, whose adler32s need no second origin. |
| Compare more at `dataset add` | The user waits for it. |
| **The leader has first reads done in the background** | The rules for a hash stay as they are, and nothing new is logged. |

The leader keeps only a position in each dataset, in memory. A new one starts again, and passes over what has a hash at 5,000 entries a second.

Two origins over one folder of 640 files of 8 MiB, with a lease of 3 s, on a machine at a load of 60 to 80 on 32 cores. One origin is killed once all files have hashes, or after 60 s, and 8 jobs are submitted. Three runs each.

| Build | Files with a hash | The 8 jobs |
|---|---|---|
| Before | 0 after 60 s | None had committed after 45 s |
| After | All, after 11, 8 and 7 s | Done in 0.9, 0.9 and 0.6 s, all right |

The files were sparse, so this shows the mechanism and not an archive's speed. **The window is smaller, and not gone.** An origin that is lost just after a dataset is added still holds up its jobs.
At an assumed 200 MB/s for each of 8 files, a day covers 140 TB, and 30 PB would take seven months. That is why datasets that unfinished tasks read go first.

## What it costs

Each copy is read once more than it would have been, and one that no job ever wants is read for nothing. Four guards keep that from hurting.

- An origin that has more than half of its turns in use declines.
- A file that the tape API says is on tape is passed over. An S3 origin declines by default, since its bytes may be billed.
- The reading leaves neither a tree nor a spooled copy unless a reader joins it. Trees of a petabyte that nobody reads would fill a terabyte, and unsent copies would hold the spool.
- Copies that differ are logged, and not set aside. A mirror that is still catching up would otherwise fail jobs for five leases after it had.

A version means the bytes of its first read, and that now comes sooner. A mirrored file that is replaced after it was added must be added again, as small datasets' files already had to be.

Origins have since taken this over, for every file, and [keep the trees](trees-by-day.md). The leader still has latecomers' copies compared.
