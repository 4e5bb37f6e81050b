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

## The exact rules in release 0.7

A URL is known only to its job and differs between attempts, so keep it out of saved state. Other jobs cannot see it.
The machine's own users may, in the list of processes, so the pilot hangs up on any account that the kernel names and that is not root, its own or its jobs'.

### root:// URLs

The pilot serves the reading half of version 4 of the xroot protocol: open, stat, read, vector read, locate, and the archive's adler32.
It lists no folders. Such jobs run only on pilots of release 0.7 or later, and have `XRDNET_IDENTITY` set, so that XRootD's client does not wait for DNS as it starts.

### Paths

A path fetches what is read if the pilot isolates its jobs and may open `/dev/fuse`. That needs neither root nor `fusermount`.
`tess pilot --check` says whether it can, and `--no-fuse` turns it off. The mount exists only in the job's sandbox, and goes with it or with its pilot.
Elsewhere the path is a whole copy, so the job is given room for its inputs on every machine. Either way it has no holes, and can be mapped.

The pilot fetches ahead in two cases. After 2 MiB in a row it fetches a quarter as much again, up to 4 MiB. And after two baskets in a row
of a ROOT file's column, it fetches that column's next.

Each read of a ROOT file is a call to the pilot, and a mapped one fetches 128 KiB around each page. ROOT also reads what lies between nearby baskets.
So `--stream=root` is faster, and moves fewer bytes, wherever the program takes a URL.

### Reads that are held up or fail

Trouble in a cache shows as a stall, until the job gives up its slot, and stalls do not count against `--time`.
Some readers exit 0 after a failed read, so the pilot judges for itself:

| | The run is killed, nothing more from it is kept, and |
|---|---|
| No origin can supply the file, or none sends any of it for 7 days | the job fails, naming it. |
| No cache of the region answers for 5 minutes | the job runs again at no cost in tries. |
| The program is not seen to take a response that was held up | the job runs again once the caches have those bytes. That costs no try while it reaches new inputs, nor for five more times since its last save. |

A response is held up if it stalls for 0.5 s, if its waits for a cache that lacks blocks or gives under 4 MiB/s add up to that, or if the pilot or the program
is paused for as long. The waits for one open file add up too.

| Form | A held-up response is taken if |
|---|---|
| `http` | The program reads it to its end, or drops a range as it starts to come and asks for it again. |
| `root` | The client asks again when it is told to wait, as XRootD's does unless the request has timed out. That takes up to 2 s. A single read of over 64 MiB that is held up on its way never counts as taken. |
| `file` | Its reader has had no signal, beyond such as `SIGCHLD`. Otherwise the read gives `EINTR`, and the run is not kept even if it tries again. So a program with an interval timer runs again when its data is warm. Nor is it kept if a signal ends a process that has a held-up file open, as `SIGPIPE` ends `cat` in `cat {input} \| timeout 60 wc`. A pause of the pilot also spoils the run if a file is opened or closed during it, or if none is open and one has yet to be. |

A run that has left a held-up response goes on for up to 10 minutes, to show what else must be fetched. A `--checkpoint` program that leaves one in order to save
loses that save, and is asked sooner for the next. After seven in a row it counts as unsaved, and is asked twice as late each time, until it saves or ends.
