# With `--reuse`, compressed code took every job for job 0

**Found by** an independent model tester of the clients.

**How it showed.** A script in `code.tar.gz` seeded itself from `TESS_JOB`, and every job committed the same seed. So did files sent through the HTTP API.

**Cause.** The client searched only raw bytes for the name. The leader took a bundle that nobody had searched for one that lacks the name.

**Fix.** The client searches inside tar, zip, gzip, bzip2, xz and zstd files, in software too. It marks a bundle as searched only if it could unpack all of those. A job whose files lack that mark is told its number.

I rejected telling every job that has a compressed file, since tables of corrections often are, and such jobs reuse only jobs of their own number.

**Test.** `TestCompressedCodeThatReadsItsJobsNumberIsToldIt` and `TestATextIsFoundHoweverItIsPacked`.

**Cost.** Archives are unpacked once more as they are sent, which is not measured. Tasks from the HTTP API or an older client reuse less when their files fall into other jobs.
