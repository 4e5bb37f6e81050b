# 1939: a reused key did not warn of a replaced side file

**Found by** an independent model tester of the clients.

**How it showed.** The repeat of listed jobs with a dataset gave the old task in silence.

**Cause.** The warning of 1108 was left out if any dataset was named.

**Fix.** Every repeat of listed jobs with inputs has it.

**Test.** `datasets.TestListedJobsOverTheArchive`.

**Cost.** None.
