# 6902 and 6903: an origin counted on one connection

**Found by** an independent model tester. Behind a proxy that broke each answer at 24 MiB, a file was sent 41 times a minute and never served (6902). An archive that lost two seconds' requests blocked their files for six minutes (6903).

**Cause.** A pass over a file was one request. If it broke, nothing was kept. If it was silent, all who wanted the file waited out the six minutes that a tape may need.

**Fix.** It is in the HTTP client (`archive/resume.go`), so it covers passes, ranges, comparisons and listings' requests alike, and replaces the special case for short answers.

- An answer that breaks is continued by `Range`, if the size and the ETag or date are unchanged. Four tries in a row that bring nothing end it.
- A request or a body that is silent for 10 s gets a spare request beside it, which is replaced at intervals that double up to a minute. The first is kept, since giving it up could restart a wait for tape.
- A pass that has failed leaves its place behind, and the next one tries there first (`origin/breaks.go`). A rest between passes was the other idea. It would still reread the file for ever, and delay its recovery.

An archive with no ETag or date could have two versions of a file joined, as it could by a write during one answer. We thought that a checksum or the second reading would catch both. That was wrong, and so was the cost below: see [8820 and 8821](8820-8821-8824-joins-spares-and-whole-files.md).

**Tests.** `archive/resume_test.go`, and `TestAFileWithAnUnreadablePlaceIsNotReadUpToThereEachTime`.

**Cost.** A file that takes over 10 s to answer has two requests out in place of one. A range that cannot be read fails 1.5 s later than it did. XRootD's own protocol, which is used only for listings, has no spares.
