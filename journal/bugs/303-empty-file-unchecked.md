# 303: a file listed with 0 bytes was never checked

**Found by** an independent model tester of the archives.

**How it showed.** Jobs committed from an empty input where the archive had content, or no file.

**Cause.** Files are checked when their first block is fetched, and an empty one has none.

**Fix.** A reader of an empty file with no hash asks its cache, which asks the origins. A pilot does so for each such input before it starts the program.

**Test.** `datasets.TestEachVersionGivesItsOwnBytes`.

**Cost.** One request for each empty file, once. Pilots, clients and caches of 0.5.0 still skip the check.
