# When an origin condemns a replica

Setting a replica aside is final for a job if no other origin has the file. So a wrong verdict fails jobs, and a missing one makes them
wait for ever. The rules follow from asking what one observation can prove.

- One reading with a wrong checksum proves nothing about the replica: the transfer may be the bad part. The origin reads again, and
  condemns only if both readings have the same hash.
- A block that fails its proof may mean a damaged tree, a changed file or a bad transfer. The origin drops the tree and hashes again,
  which tells them apart. The reader is told to wait.
- The hash that comes with a request is not covered by the reader's capability, since it may be set after the capability is made. Trusting
  it would let a user condemn a good replica. Only the log's answer counts, at the price that a first read waits out a control outage.
- Only 404 and 410 are final. An expired token, or an empty mount point, is the operator's to mend while jobs wait.

## What real servers taught

One suite runs against every kind of archive, with awkward names in it. Two things failed only on real servers:

- XRootD 5.9.2 does not escape names in a `PROPFIND` answer, so the files `a b` and `a%20b` were listed as one. Guessing from the
  listing's own text cannot be made right, so the origin goes by the `Server` header.
- Against SeaweedFS, every request was refused after a wrong secret had been corrected in the credentials file. The SDK's signer caches
  derived keys by access key alone. There is now a signer for each request.

S3 goes through the same range reader as HTTP, with only the SDK's signer added, so `Content-Range` is checked in one place.

## Listing an XRootD cluster

A manager sends `PROPFIND` on to one data server, which lists its own disks. A dataset of six files on two servers came out with three.

| Option | Why not, or why |
|---|---|
| Refuse a redirected listing | Right, but real archives are clusters. |
| Repeat the listing until the manager has named every server | Nothing says when that is. |
| Repeat it with `tried=HOST`, which excludes a server | An excluded host may run several servers, and one that is down is never named. Not built. |
| A library for the xroot protocol | The one in Go is part of a large physics toolkit, and one request is all that is needed. Not tried. |
| **Ask the manager `locate *PATH` over xroot, then `PROPFIND` on each server** | It is what XRootD's own client does. 170 lines with login, TLS and `ztn`. With the force option the answer marks servers that are down, so a short listing can be refused. |

The first run against a real cluster (5.9.2) found two things that reading the source had not. Without names, IPv4 addresses come as `[::127.0.0.1]`,
which is another address to Go. And a redirect leaves `%` unescaped, so `a%20b` was read as `a b`, with the right size and the wrong bytes. The origin now puts its own
escaped path back into such a redirect.

I also built a check that took back a manager's "not found" while a server was down, and deleted it: with one of three servers stopped, the manager kept
the reader waiting for all of the 70 s tried.

The closed folder that became a file came from falling back to `HEAD` whenever `PROPFIND` was refused. That now happens only for a path that the user named, and
where the refusal could be a folder's, a one-byte range must confirm the file. A folder that vanished in the middle of a listing was reported as "missing", which the
matchmaker took for "this origin has none of it" and passed over if another origin had some. It is now a refusal.

## The first hash

The rule "one reading proves nothing" was applied to condemning a replica and not to blessing one. Without an adler32, one flipped bit in the first reading became the
file's hash for good. Now a reading counts if it has the catalogue's adler32 or the logged hash, or if a second agrees; the third breaks a tie.

Entries that were spoilt earlier, and files replaced within one second on a server whose stamps are whole seconds, need a way out. When two readings agree against the
log, the origin logs another stamp beside the old hash, which the existing command allows, and the next `dataset add` makes a new entry. It does so only for an only copy.
With a second origin, a rotten replica would otherwise get an even chance of naming the new entry's hash, and nobody would have seen a failure.

## The exact rules in release 0.7

- Grid storage describes certificates, tokens, tape and Rucio.
- An XRootD server is also asked over its own protocol, which shows the names that its `PROPFIND` leaves out, and each file's inode. The origin logs in there
  with the token (`ztn`) or as `unix`. If that protocol is not on the URL's port, add `?xroot-port=1094`. Without it, files can be named or listed with `--from`, but folders cannot be added.
- For an XRootD cluster, name its manager. Each data server lists only its own files, so the origin joins their listings. It asks for them once a lease, and remembers them in `data-servers` in its `--dir`,
  one address to a line. Write there any that is down when the origin first starts: a manager does not name those that it has dropped.
  `dataset add --expect-files N`, with the number from the experiment's catalogue, refuses a dataset that is short for that or any other reason.
  While one is down, even if the manager has dropped it, folders cannot be added, and jobs wait for a file that is not found.
  Delete the line of a server that is gone for good. After the address of a server that exports only part of the archive, or none of it, write the paths that it exports:
  `disk7.example.org:1094 /store/run/era-b`.
- Archives are tested against XRootD 5.9 and SeaweedFS's S3, and not against AWS itself.
- Besides listings, a server is asked only for `HEAD` and one range at a time. Redirects are followed and never remembered. A server that says it is busy is asked up to four times.
- Paths are relative to the archive's root. In a directory, only relative symlinks that stay inside are followed. On a server, a path with `..` between backslashes is refused.
- A listing that might lack a file fails and names the cause: a broken or escaping link, a folder that is closed or vanishes meanwhile,
  copies of different sizes in a cluster, or a name that XRootD cannot serve (one with `?` or a line break). A WebDAV server other than XRootD
  is believed about what a folder holds: by default Apache hides symlinks, and nginx names that start with a dot.
- `/metrics` has `tess_origin_sent_bytes_total` by region, and `--access-log FILE` gets a JSON line for each run of blocks.
  The origin keeps to its egress cap from `grid.yaml`.

The first time that a file is needed, the origin reads all of it, checks the catalogue's size and adler32, and has its BLAKE3
hash logged. It keeps the file's tree, a thousandth of its size, in `--dir`, and proves each block against it before sending.
So the first read of a file waits for one pass over it and for the matchmakers. Later reads need neither.

That pass also leaves a copy in the **spool**, in `--dir`, from which the file is then sent, so the archive sends it once. `--spool-size` is by default a quarter of the
free disk, at most 200 GB, and none for a directory. A copy makes way once it has been sent, or after 10 minutes unused. A file that finds no room is read again as it is sent.

A file on a busy pool may take 6 minutes to its first byte, and one that is recalled from tape any time. Meanwhile it holds up no other file, at the origin or on a region's link, and `tess why` names the wait.
A file whose ranges are slow to begin is read whole into the spool, so it is waited for once.

| Fault | Result |
|---|---|
| Wrong size, or the same wrong adler32 or hash in two readings | The replica is set aside and the cache tries the next origin. `tess grid --check` reports it. It gets another look after five leases. |
| The file is shown to be missing | The cache tries the next origin. A job fails only when no origin has a good copy. |
| The server is down, answers nothing for 30 s, refuses the token, shows a login or maintenance page, or sends one bad or short answer | Jobs wait. `tess grid --check` gives the cause. |
| The file is not found, and its folder is empty or not there | Jobs wait. `tess grid --check` gives the cause. |
| A file has neither hash nor adler32, and an origin that has had a copy is away | Jobs wait until it is back or drained, or its copy is shown to be missing. `tess grid --check` gives the cause. |
| Two copies of a file that has no hash yet differ | The read fails, and names both, until one is mended or removed. |
| A tree is damaged, or the origin's disk is lost | The file is hashed again and compared with the log. |

A file registered without an adler32 gets its hash from two readings that agree, or from one that has the server's own adler32 (`Want-Digest`). A copy that lacks that adler32
is set aside. Every other copy that can be read, at another origin or on another data server, is read too and must agree, whatever checksum a server tells. `dataset add` compares new files that are at several origins at once, for up to 10 s,
if they have at most 4 GiB together and every origin has answered. Any one origin can then serve them. To find the copies of a list's files that have no adler32, it gives the origins 10 s for each 20,000. If a file's only copy later holds other bytes, jobs fail, and
adding it to a dataset again takes it as it is then. An empty file is checked like any other, before its first use.

The leader has the remaining mirrored files compared in the background, 8 at a time, so that they too outlast an origin's loss. Datasets of unfinished tasks go first, and then the newest. This reads each copy once, and counts as the file's first read.
It waits while an origin is busy, and passes over files that the tape API says are on tape. `tess origin --hash-ahead=false`, the default for S3, keeps an archive out of it.

Listings carry stamps for each file: its inode and its modification and change times, or the server's ETag or date. They decide whether a file that is
added again is new. The first read of a file that changed in the last 5 minutes waits for one tick of the archive's clock, a second on XRootD, so that no later write can have the same stamps.

A cache first asks the origins that had a file when it was added, and then the others. While an origin is down or draining, `tess grid --check` fails if a dataset has a file that no other origin has. For an unread file that is one of several names, a new copy counts only with the other names.
