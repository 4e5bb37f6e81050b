# A job committed on receipts for copies that were gone

**Found by** an independent model tester of clients' histories.

**How it showed.** A pilot held its report while both stores got empty disks. The job then committed, and `get` failed.

**Cause.** A receipt was only a signature, and stayed good for ever.

**Fix.** A receipt names its store's holdings, which change at each start and each dropped copy. It stands while the store reports the same ones. Otherwise the leader asks the stores. With two copies the job commits; with one, or a store that may return, the pilot keeps its report; with none the job runs again, at no cost in tries. Uploads for submissions, datasets and software pass the same test.

**Test.** `TestAReceiptCountsOnlyWhileItsCopyExists`, `TestASilentStoreIsNotWaitedForWithoutEnd`, `TestAnOutputCommitsOnlyWhileItHasItsCopies`.

**Cost.** A field in receipts and in stores' reports. No further call in the usual case. While stores of an older release give receipts, each batch of commits waits one round trip to the stores. A store that dies in the last seconds before a commit still counts, as it would just after. Not measured.
