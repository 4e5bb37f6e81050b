# 5282: day work opened files on tape whenever the tape API did not answer at once

**Found by** a model that tested [trees by day](../trees-by-day.md) against a mock of a door.

**How it showed.** With an API that took 6 s to say where files are, an origin asked 10 times in 20 s for files that were on tape and that no job wanted. With an API whose announcement was busy it asked 32 times, and `tess grid --check` failed.
A door that recalls whatever is read would have brought back the whole catalogue.

**Cause.** Day work used the readers' rule, by which a file counts as on disk unless it is known within 5 s to be on tape.

**Fix.** For work that nobody waits for, a file is offline until the server has said that it is on disk, or that it has no such API. Day work waits for that answer, and tries again in a later lap.
A refusal of the announcement that is not a busy one counts as no API, since servers refuse paths that they do not export.

**Test.** `archive.TestAFileIsOfflineUntilTheServerHasSaidOtherwise`.
