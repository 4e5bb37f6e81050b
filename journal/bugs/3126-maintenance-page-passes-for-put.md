# 3126: A maintenance page passed for an upload to S3

**Found by** an independent model tester of remote storage, by reading.

**How it showed.** A server that answered a small PUT with any 200 was taken to have the file.

**Cause.** Only the status was looked at.

**Fix.** The answer must have the file's MD5 as its tag, or the object must then be found with its size.

**Test.** `TestAMaintenancePageIsNoUploadToS3`

**Cost.** One more request for each file in an encrypted bucket. Left: copies may still be dropped while a store of 0.6 is unheard.
