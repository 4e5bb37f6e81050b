# 1584: a plain HTTP mirror that purges a file strands a list's job

**Found by** an independent model tester of the fixes.

**How it showed.** A list of over 4 GiB was at the main origin and at a mirror, which then answered 404 for a file. With both up and a sound copy, the job was still queued after 15 leases. In 0.5.0 it commits.

**Cause.** Since [1464](1464-a-lists-copies-were-unknown.md) the mirror is known to have had a copy. Its 404 is no proof that the file is gone, so `awaited` waits, as in [1466](1466-emptied-mirror-folder.md). Here there is no folder to remove, but a drained origin is not waited for.

**Fix.** `archive.Gone`: a copy is gone if the server denies the file, and each folder above it up to one from which it still serves another. A server that admits to a folder with nothing in it may have lost a disk, and is waited for.

**Test.** `archive.TestPlainHTTPShowsACopyGoneUnlessItsFolderIsBare`.

**Cost.** A few requests for each such file. A server that denies every folder answers for an unmounted disk as for a purge, so the remaining copy is then trusted as a file's only one is. A restarted origin has no proof until it has found some file.
