# A folder on S3 was taken for empty when its listing was cut short

**Found by** a model that followed a tester's lead about an archive's listings, by reading.

**How it showed.** A mock that sets `IsTruncated` and gives no token ends the listing of a destination's folder. Another task's files in the rest would go unseen.

**Cause.** Only the token was looked at.

**Fix.** Such a page is an error, as it is for an archive, and the delivery waits.

**Test.** `TestAListingThatS3CutsShortShowsNoFolderEmpty`.

**Cost.** None.
