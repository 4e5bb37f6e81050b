# 3126: A maintenance page passed for an upload to S3

**Found by** an independent model tester of remote storage, by reading.

**How it showed.** A server that answered a small PUT with any 200 was taken to have the file.

**Cause.** Only the status was looked at.

**Fix.** The answer must have the file's MD5 as its tag, or the object must then be found with its size.

**Test.** `TestAMaintenancePageIsNoUploadToS3`

**Cost.** One more request for each file in an encrypted bucket.

## A store that was unheard counted as upgraded

Copies could be dropped while a store of 0.6 was down, which would then tell readers that the output was gone. The directory now notes each store's release as it joins, and one that the leader has neither heard nor noted keeps copies from being dropped (`TestAStoreThatIsUnheardIsNotTakenToReadDroppedOutputs`).
So copies are also kept while a store of 0.7.0 has been down since before the leader began.
