# 313: a slow listing could never be added, and shut others out

**Found by** an independent model tester of the archives.

**How it showed.** 24 names that an XRootD cluster lacked took over 90 s, and `dataset add` exited 75 each time. Two listings of a hung archive made other users' dry runs and large tasks fail as "busy".

**Cause.** An origin looked for one path after another, and the client allowed a fixed time. A listing held one of the leader's two turns for large requests while it waited.

**Fix.** An origin looks for 16 paths at once, and reports progress each second. The leader gives up only after 90 s without any, and the client waits for the leader. A listing needs no turn until it has 10,000 entries, and then takes one of two that only listings use.

**Test.** `datasets.TestListingsThatWaitKeepNobodyOut`.

**Cost.** Two long listings can now be in the leader's memory beside two large submissions; not measured. The 24 names take 11 s.
