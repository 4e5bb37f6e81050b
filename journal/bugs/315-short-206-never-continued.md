# 315: a short range was never continued, and replicas were fetched again

**Found by** an independent model tester of the archives.

**How it showed.** A job waited for ever on a server that caps its ranges. An unchanged folder on a cluster with replicas went cold at each add.

**Cause.** The end of `Content-Range` was ignored. A file's stamp was that of whichever copy the manager picked.

**Fix.** The rest of the range is asked for. A file is described by all its copies, alone as in its folder.

**Test.** `archive.TestARangeThatIsShorterThanAskedIsContinued`, `archive.TestRealXRootDClusterIsListedWholeOrNotAtAll`.

**Cost.** A stat on each data server for a named file; not measured.
