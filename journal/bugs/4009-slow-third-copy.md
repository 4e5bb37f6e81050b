# With three copies, one slow store held every commit

**Found by** an independent model tester of the core.

**How it showed.** The way to one store of three fell to 50 kB/s. Of 16 jobs, 6 committed in a minute.

**Cause.** The third copy was made before the upload was answered, however long it took.

**Fix.** It gets a few seconds, and one more for each 20 MB. After that it is left to the backlog, and the check names the lack.

**Test.** `TestASlowThirdCopyHoldsNoCommit`.

**Cost.** What had been sent of such a copy is sent again.
