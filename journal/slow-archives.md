# Reading the archive once, and waiting for slow files

## Why every file was read three times

A 200 MB file, read one byte at a time, made the archive send it twice over. I assumed the cause was "once to hash, once to send", built a spool for that, and the count
stayed at 2.000. The trees folder had two trees for one file. A tree was named by the digest of the catalogue entry, and that digest covers the hash, which the
first reading adds. So each file was hashed once for readers that knew no hash, and again for those that did, and then read a third time as it was sent.

| Change | Times that the archive sends a file which one region reads whole, across the logging of its hash |
|---|---|
| Before | 3 |
| Trees named by what never changes in an entry | 2 |
| The spool as well | 1, or 2 if no checksum vouches for the first reading |

The last row is counted in the origin's tests; the first two are the measured hashings plus the sending.

The hash must be known before the first block leaves, since each block is proved against it. So the choices for the second reading were:

| Option | Outcome |
|---|---|
| Send unproved blocks during the first pass | Breaks the promise that every byte matches. |
| Keep the file in memory | 64 files of 2 GB. |
| Rely on the archive's own page cache | It does nothing for the archive's network, or for S3's bill. It is what a directory gets, since copying a local file to the same disk gains nothing. |
| **A bounded spool on the origin's disk** | Nothing in it is trusted or survives a restart, so it needs no index and no sync. |

Plain least-recently-used would make a spool that is too small useless: each new file would push out one that is yet to be sent. So an unsent copy stays, and the new file goes without.

A file with no adler32 needs a second reading to be believed ([why](origin.md#the-first-hash)). That one computes only a CRC-32C. It is skipped if the server answers `Want-Digest` with the same adler32.

## A first byte that takes minutes

Four limits each turned a few slow files into a stopped grid: 30 s of patience at the origin, its 64 turns for hashing, the four windows that a cache lends to waiting runs, and the planner's
lookahead. Raising the patience alone would have made the other three worse.

| Option | Outcome |
|---|---|
| Lend the window without limit | Each waiting file has a window's worth of runs open, and they all land at once. Rejected on paper. |
| The origin refuses, and the cache polls | With 300 files at 100 ms, polling takes the link for 30 s a round. Rejected on paper. |
| **The origin says "not ready", and the cache waits off the link with one request for no blocks** | That request's heartbeats tell hashing from a stalled archive. Only stalled files are reported to the planner and exempt from the limits, since more orders would only lengthen a queue for hashing. |

A file that has a tree, and has since gone to tape, is found out by a range that takes four times as long as usual, and at least 0.5 s. Each finding holds a cache's window that long, so while any file is
stalled the floor is 50 ms. A false alarm costs two more requests: the file is spooled only if it is slow a second time.

Real processes, one region, an HTTP archive that sleeps before each answer for 300 files of one user. A second user submits ten instant files a second later. One run each, at a load of about 100 on 32 cores.

| Build | Slow files | The second user's task | All 300 done after |
|---|---|---|---|
| The origin's and caches' changes, with a planner that is not told | 1 MB, 70 s | over 100 s | 60 done at 100 s |
| The planner takes delayed files off its link | 1 MB, 70 s | 2.3 s | 73 s, with 300 requests |
| The same | 5 MB, 300 s | 26 s | 327 s, with 300 requests |
| The origin reports a stall after 50 ms while another file is stalled | 5 MB, 20 s | 4.2 s | 32 s |

The 26 s were the planner's ordering one lookahead of the slow user's files for each half second that it took to find them stalled.
