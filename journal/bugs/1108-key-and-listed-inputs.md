# 1108: a reused key hid new data of listed jobs

**Found by** an independent model tester of the fixes.

**How it showed.** A listed input was replaced and added again, and the same `--key` gave the old result with no word.

**Cause.** Only the versions of named datasets and software were compared.

**Fix.** A repeat of a task with listed inputs and no dataset always says that it has its inputs as they were.

**Test.** `datasets.TestListedJobsOverTheArchive`.

**Cost.** The warning comes for unchanged inputs too.
