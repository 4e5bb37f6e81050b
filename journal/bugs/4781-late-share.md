# A late copy of `dataset share --with` undid a later `--without`

**Found by** an independent model tester of the core.

**How it showed.** A proxy held the first copy back. The client repeated the request, the owner shut the group out, and the first copy let it in again.

**Cause.** The request had no key, and the client sends it again to the next matchmaker.

**Fix.** The client first asks the leader for its turn, which is the leader's term and a count of that user's requests on that subject that have succeeded. A request with another turn is aborted, and only a client that is still waiting asks again. `export` and `admin forget` do the same.
Keys in the log were rejected: they need a new format, and do not stop a copy whose client has given up.

**Test.** `TestALateCopyOfAShareOrAnExportUndoesNothing`.

**Cost.** One more call for each such request. The header is optional, so a client of release 0.7, or a leader of it, is as before.
