# 6901: a file that hung in its middle stopped a cache's fetching

**Found by** an independent model tester. Four files hung in one megabyte of eight, and another user's 40 sound jobs had not begun after 154 s.

**Cause.** A run gave back its share of the window only on a heartbeat before its first frame, and only four windows could be lent. The origin tested a slow file only at byte 0.

**Fix.** Only the origin can tell a slow archive from a slow link, so it says so. Each range has an allowance of waiting for the archive, at least half a second, which bytes earn back at 1 MiB/s (`origin/lateness.go`).
When that is spent, its heartbeats say "stalled". The cache then counts the run against no window, fetches no further ahead in that file until it ends ([8822](8822-hung-place-barred-a-whole-file.md)), and reports the file as delayed (`cache/jams.go`).

Two ideas were dropped on paper. Lending the window to every late run would send ever more requests to an origin that is slow for everybody. Counting heartbeats in the cache takes up to 7 s for each run, and cannot see a crawl.

**Tests.** `TestFilesThatHangInTheirMiddleHoldUpNoOthers`, `TestAJammedFileHasAtMostOneWindowOut` and `TestACacheIsToldWhenTheArchiveHoldsUpARangeInItsMiddle`.

**Cost.** A timer for each 64 KiB that an origin reads. An archive that gives every stream under 1 MiB/s gets requests for more files at once. A hung file's own jobs may turn to a mirror only after ten minutes, if the origin is sending other files.
Both the origin and the cache must have the fix.
