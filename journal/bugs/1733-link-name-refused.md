# 1733: a link's name was refused as a task file's input

**Found by** an independent model tester of the clients.

**How it showed.** After `dataset add calib calib/`, the input `calib/latest.txt`, a link, was "in no dataset". 0.5.0 took it.

**Cause, fix and cost.** Those of [1731](1731-link-name-gets-old-bytes.md). The job gets the file under the name that it asked for.

**Test.** `datasets.TestAPathMeansWhatTheNewestAddSawThere`.
