# 4025: A Rucio dump counted a file once for each of its paths

**Found by** an independent model tester of the clients.

**How it showed.** Replicas on disk and on tape became two files of the dataset.

**Cause.** Lines were told apart by path, and not by scope and name.

**Fix.** Such a dump is refused, since it does not say which path the archive has.

**Test.** `TestADumpCountsNoReplicaTwice`

**Cost.** The client keeps each name of a dump in memory (not measured).
