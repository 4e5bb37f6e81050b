# An output larger than each disk was made again and again

**Found by** an independent model tester of the stores.

**How it showed.** Each store had four disks of 20 MB. A job with an output of 30 MB never ended.

**Cause.** The leader compared an output with the sum of a store's disks.

**Fix.** A store reports its largest disk, while all are in service. The job then fails with the reason.

**Test.** `TestAnOutputMustFitOneDisk`.

**Cost.** One new field in a store's report.
