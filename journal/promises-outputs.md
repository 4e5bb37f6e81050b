# An independent check of the promises about outputs

Regional stores, stores with many disks, delivery, dropped copies, expiry, groups' quotas and races were each tested by their authors. An independent model tester,
who wrote none of them, listed what the documents promise, ran them together under faults, and checked every answer that clients got.

## What is promised, and how the record was checked

| Promise | Check |
|---|---|
| One commit a job, in a race too | One attempt has succeeded and none is live. The output of a job of one step names that attempt. |
| Each step counts once, in order | Each run writes a nonce to its log and its outputs, and all must agree. |
| No confirmed output is lost or changed with one disk or site | Every task that was kept is fetched again at the end, with one more store dead. |
| `wait` exits 0 only once all is delivered | The destination is read at that moment, and again at the end. It must equal what `get` gives. |
| A file appears once, and whole | The inode and size of each job's files are watched, in the folder and behind XRootD. |
| No other file is overwritten | Files are planted in the way, and second tasks are sent to a folder that is taken. |
| Nobody writes outside their prefix | Twelve kinds of foreign path must be refused, and every file at a destination must have been asked for. |
| Dropped outputs can still be read | By `get`, retries, merges, chains, datasets and `export`. |
| Nothing expires early, undelivered, or while needed | Tasks with `--keep 2s` are held by a stopped delivery, a dataset, a chain or `tess keep`, and must then expire. |
| A group's quota holds its tasks | Its count must also return to 0 after dropping and after `rm`. |

## The runs

Each grid had three matchmakers, three central and three regional stores (two of the six with three disks), three pilots, and a lease of 3 s. Each node had its own network namespace.
The destinations were an ext4 folder, XRootD and SeaweedFS. Fourteen clients worked at once. Each round wiped a store, a site or one disk, and added four other faults:
kills, pauses and partitions of stores, sites and the leader; a region cut off; lost pilots and caches; a hung disk; a slow store; a power cut of all stores; XRootD killed; a paused server; and a folder that hung, filled or lost power.

| Run | Calls | Jobs verified | Deliveries | Tasks with `--drop-copies`, at least | Joins | Expiries | Racers that won, lost | Broken promises |
|---|---|---|---|---|---|---|---|---|
| 90 s of faults, seed 10 | 3,087 | 1,824 | 384 | 164 | 64 | 17 | 10, 9 | 0 |
| 70 s, with four restores from backups, seed 11 | 2,472 | 1,481 | 296 | 118 | 51 | 14 | 13, 9 | 0 |

A first try of those seeds failed through the checker's own faults. Its two SeaweedFS servers used the same ports in separate networks, and SeaweedFS names Unix sockets by port, so they
served each other's calls and lost their objects. tess delayed those deliveries, and failed the reads of dropped outputs. One client also asked for another group's folder, and was rightly refused.

Two short runs are thin evidence. Not covered: clock jumps, a killed S3 server, XRootD clusters, a restore without the stores' log, rolled-back disks, live upgrades, outputs over 2.3 MB, and the order of uploads.

## Fault tests that were changed

These verdicts come from reading the changes.

| Test | Verdict |
|---|---|
| The stores' tests of surplus copies | Their assertions are as strict or stricter, but **their timing is easier**. Stores and clients now wait 5 minutes for a silent store, so no copy is dropped there among stores that are wrongly taken for away. `TestDroppingAmongFaultsEndsWithJustTheWantedCopies` should run with the usual patience too. |
| `TestAStoreThatIsDownIsRemovedOnlyOnceItsOutputsHaveTwoCopies` | As strict on copies: the killed store returns empty. It no longer asks for an answer with one store up, which is not promised. |
| `TestAJobThatIsCutOffAgainMovesOnlyToASiteThatCommits` | As strict: only the order of its set-up changed. |
| The leader's tests of races | Their verdicts are as strict, and waits still count in leases, now of 2 s. They no longer notice a binding that is offered to the slow pilot itself. |
| The queue's property tests, and the replay's fence | They allow overlapping attempts only in a race, and have new checks of races. |
| `TestPromisesHoldForRacesWhileNodesFail` | Stricter by one story, but it runs only in the long check. |

## After the check

`TestDroppingAmongFaultsEndsWithJustTheWantedCopies` has the usual patience again. The tests of races in `dispatch` have their lease of one second again, and fail if the slow pilot is offered other work.
