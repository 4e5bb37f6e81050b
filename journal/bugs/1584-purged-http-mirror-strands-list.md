# 1584: a plain HTTP mirror that purges a file strands a list's job

**Found by** an independent model tester of the fixes.

**How it showed.** A list of over 4 GiB was at the main origin and at a mirror, which then answered 404 for a file. With both up and a sound copy, the job was still queued after 15 leases. In 0.5.0 it commits.

**Cause.** Since [1464](1464-a-lists-copies-were-unknown.md) the mirror is known to have had a copy. Its 404 is no proof that the file is gone, so `awaited` waits, as in [1466](1466-emptied-mirror-folder.md). Here there is no folder to remove, but a drained origin is not waited for.

**Still open.** No fix was tried, for lack of time. To try: a way to prove a file missing on such a server. Not to wait would let rot commit while a disk is unmounted, and so would undoing 1464, which was worse.

**Test.** `known-issues/1584-purged-http-mirror-strands-list.py`, which is expected to fail.
