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
