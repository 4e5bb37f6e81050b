# 1585: adding a grown list fails on a slow mirror, though the version is made

**Found by** an independent model tester of the fixes.

**How it showed.** A list had 500 files that were read and 500 new ones, and the mirror took 3 s for each request. The add exited 75 after 78 s, yet the version existed, and a repeat made another. 0.5.0 adds it in 10 s.

**Cause.** Since [1464](1464-a-lists-copies-were-unknown.md), `prove` has three waits of 10 s, and the client gives the request 30 s. Undoing 1464 would let rot commit, which is worse.

**Fix.** One question about stamps serves read and new files, so a request waits at most twice 10 s.

**Test.** `datasets.TestAListAsksAboutReadAndNewFilesTogether`.

**Cost.** Both kinds of file share the 10 s, so a slow mirror leaves more of them unconfirmed.
