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
