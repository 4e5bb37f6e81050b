# One error from the archive skipped its checksum for good

**Found by** an independent model tester of outside services' specifications.

**How it showed.** The one `Want-Digest` request got a 500, and a job committed from a rotten file.

**Cause.** Most refusals were taken to mean that the archive keeps no checksum, and the question was asked once.

**Fix.** The question is repeated like any other. Only a listed few answers can mean none, and any other makes jobs wait while `tess grid --check` names it. Since a 403 or a 404 may be about the file, none is believed only if it is said again after the file has been read.
Believing a 500 that lasts was rejected, since an outage of the checksum service looks the same.

**Test.** `TestARefusalThatPassesSkipsNoChecksum`.

**Cost.** One more HEAD at the first read of a file with no checksum. A server that always answers that question with 500 now keeps such files waiting, until it is mended or the dataset lists their checksums.
