# One rule for HTTP, xroot and files

Only programs that could read an HTTP URL read sparsely. The others moved 18 times what they needed. Adding `root://` and FUSE was mostly a question
of how each shows that a program gave up on a read, since ROOT and shell pipelines exit 0 after one.

## What shows that a late answer was taken

| Way | Option | |
|---|---|---|
| xroot | Ask the kernel whether the socket was drained, as for HTTP | Useless. XrdCl's own thread drains it, and drops the answer to a request that has timed out (`XRootDTransport::MessageReceived`). |
| | Spoil every run that had a held-up read | Safe, and every cold job would run twice. |
| | Break the connection, and see what is asked again | Rests on one client's recovery, and breaks the other requests too. |
| | **Keep the answer back and send `kXR_wait`** | Chosen. A live request is sent again, and gets the bytes from memory. Without this, XRootD's Python client with `timeout=5` and a stall of 7 s committed 0 bytes of 10. |
| FUSE | Fail every interrupted read | Tracing makes `SIGCHLD` interrupt too, and `fread` does not retry. |
| | Look at the reader's pending signals; give `EINTR` if the read was held up, and clear that when it is asked again | Chosen at first, as HTTP's rule for a dropped range. It [committed wrong results](promises-columns.md). |
| | **The same, and never clear it** | Chosen. |

The wait is one second and not none: XrdCl resends and times out on one thread's ticks, so with none both could fall in the same tick. A late answer so costs up to 2 s.
An answer must be whole in memory to be kept back. Clients are told limits under which a vector has at most 32 MiB.

Reads of pages are made synchronous, since the kernel tells of no signal during read-ahead in the background. A process that is killed while the pilot is frozen leaves
no request behind, only its closed files. So a freeze is harmless only while a file stays open, or after all have been opened.

The server follows `XProtocol.hh`, and the source of XRootD's client and server and of ROOT's `TNetXNGFile`. Only the contents page of the written specification was at hand; it says that the header prevails.
`fsspec-xrootd`, uproot's default for such URLs, was read but not run: uproot was tested with `XRootDSource`.

## Who mounts

`fusermount` would leave a dead mount on the host after a killed pilot. So the sandbox's first process mounts in its own namespaces, and hands the device to the pilot, where go-fuse serves it.
That was tested as root, and as an account without capabilities in a user namespace. An ordinary account was tested only with a `/dev/fuse` that was closed to it.

`--stream=file` leaves the old field `stream` false. So a leader or pilot of 0.6 keeps room and makes whole copies, which is just what is promised, and no tag is needed.
The price is that room is kept on machines with FUSE too.

## What went wrong

- RDataFrame took `root://127.0.0.1/` for a local path, though `TFile::Open` did not. ROOT does that for its own host and user, so the URL names another user.
- The secret in a URL keeps other jobs out, but any local user can read it from the job's command line. The kernel is now asked who owns each connection, for HTTP too. Where it will not say, only the secret guards.
- `EINTR` cancelled the read's fetch, so a program with an interval timer never got its bytes.
- Inputs' folders were at first links into the mount. `find /job/in -type f` found one file on a machine that copies, and none with FUSE. They are now real folders.
- 2,400 jobs ran six readers with a limit of 4 s into `sha1sum`, while pilots, caches and the origin were stopped for 4.5 to 7 s, or killed. **20 of the 400 with `xrdcp` committed the sum of nothing.**
  In a second run such jobs had not even opened their log: XRootD's library asks DNS for the machine's name as it is loaded, and a lost answer takes 5 s. Such jobs now have `XRDNET_IDENTITY` set.
  The same seed and two more, in a network whose resolver never answers, then gave 7,200 right sums after 27 faults and 97 further attempts. The author of the code ran this.

## Should paths be streamed by default?

One file of 1 GB behind a link of 1 Gb/s, three runs each; warm figures are from [fetching ahead](fetching-ahead.md).

| | Whole copy | `--stream=file` |
|---|---|---|
| Cold, 33 columns | 12.7 to 13.5 s, 1,005 MB | 4.6 to 5.6 s, 101 MB |
| Cold, `md5sum` | 13.4 to 15.0 s | 10.7 to 15.8 s |
| Warm, the program's time: ROOT over all branches; `md5sum`; uproot mapped | 7.0; 3.1; 1.5 s | 7.7; 6.6; 3.4 s |
| A cache's trouble after the start | Not felt | Stalls the job, and may spoil the run |
| Cold, a loop that reads for at most 5 s (one run) | Commits 1,004,993,085 bytes | **Commits 569,376,768** |

It wins on bytes, and loses on the last row. A program with a generous deadline of its own is right under 0.6, and would be silently short with no change of its user's. No read is left, so no rule on reads can see it.
So whole copies stay the default. `--columns`, which no such program has, streams paths too, under [a stricter rule](promises-columns.md#a-hint-changed-a-result).
