# For a submit file, `retry --send .` made inputs dangle

**Found by** an independent model tester of the clients.

**How it showed.** A copy became a link to a file that the jobs do not transfer, and a job committed without that cut.

**Cause.** The fix of 1921 kept any link whose two ends lay in `.`.

**Fix.** Among a submit file's inputs, a copy stays a copy, and a new link stays a link only if it leads downwards.

**Test.** `client.TestAResendingKeepsLinksAndCopiesAsTheJobsHadThem`.

**Cost.** None.
