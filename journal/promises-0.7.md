# Checking the promises of 0.7

An independent model tester, which wrote none of this release before the check, listed the promises, recorded what clients sent and got back while nodes failed, and
checked the record against each. The machine had 32 cores at a load of 70 to 290 from other work, so no time here means anything.

## What is promised, and how each was tried

| Promise | Tried by |
|---|---|
| P1. An acknowledged task stays, ends, and has one id for its key. | Every history run. A user submits a few times a second, so something has just been acknowledged at any fault. |
| P2. One commit for each job; its output stays, whole. | Each output names its task, job, attempt and a nonce, and is followed through chains and merges. |
| P3, P4, P6. Right bytes, one fetch for each block, one save for each reclaim. | `tessbench replay` of `faults` and `storm`, and `.ci/faults`. |
| P5. Refusals have a time to retry. | Every answer of the history runs, and full stores. |
| Reads are linearizable, every leader gives the same answers, and no sound job uses a try. | Every history run. It ends with eight changes of leader. |
| A restore loses nothing that anybody was told, and gives no id or version twice, though one store's disk is old or lost. Old matchmakers tell nobody anything. | `restore`, with the same checker and no allowance for a restore. |
| An output survives any one store, also while surplus copies are dropped and repair keeps its reserve. | `copies`, `full` |
| One user cannot fill the stores for the others, and `rm` frees them. | `full` |
| A killed or power-cut server starts unaided, and a second process is kept out of its folder. | Every history run, and `locks` |
| A grid of 0.6 is upgraded a server at a time. | `upgrade`, and `.ci/faults` |

## Method

In a history run each node has a network namespace, and each of five matchmakers and three or four stores has an ext4 disk of 300 MB that can be filled or lose its unsynced writes.
Seven or ten users submit, chain, merge, hold, cancel, retry, remove and fetch, by the command line and in JSON, and often hang up early. Jobs are traced, as by default.

| Run | Faults |
|---|---|
| `all` | 19 kinds, a few at a time: kills, pauses, full and one-way cuts, power cuts, and empty, old, full and damaged disks. |
| `restore` | Every matchmaker's disk is lost, and any earlier backup restored, again and again. Before it a store is slow, paused, dead or draining. With it one is emptied or rolled back, or all lose power. The old matchmakers are lost, or frozen and woken, or work on unseen. |
| `copies` | A store stays away until the others have repaired, and returns among other faults. Then any one store is emptied, and outputs are fetched at once. |
| `upgrade` | Each node of a 0.6.0 grid is replaced among faults, under 0.6.0's clients. Then a backup that 0.6.0 made is restored. |
| `full` | Three users fill the stores' disks. Then leaders die, a store stays away, a backup is restored, and the queue grows. |
| `locks` | Each node is killed six times as it starts, on a local disk and on bindfs. |

The kernel had no `netem`, so slow links were limited in rate and had no added delay. No real NFS was used.

**The checker notices.** With `--backup-only` planted in the restores of seed 7203, it reported 102 violations.

## Found

| Seen | Cause | Fix |
|---|---|---|
| A restore said that nothing was lost, and gave an acknowledged task's id to another user's task. The first user's `tess logs` then showed the second's output. | After 2 s without a second store, one was enough. Its disk was then the old one. Found by reading the code, and then shown on a grid. | Two stores must have an entry. `e2e.TestAGridWithTooFewStoresUpConfirmsNothingAndSaysWhy` |
| The grid stopped for good: `tess rm` exited 75, so nothing could free the stores. | Outputs had filled the stores, and submissions were still accepted. The stores' copy of the log took the last of their disks, and nothing could be confirmed. | New work is refused while the stores are short of room for the log. |
| After two changes of leader, a user who was held had filled the stores, and nobody's jobs started. | A new leader had no limits until the stores reported. | [It waits for them.](rationing.md) `dispatch.TestANewLeaderBindsNothingUntilItKnowsTheStoresRoom` |
| `tess get` refused sound results in `.ci/faults` 7801. | Two inputs were copies, and the origin that could say so had a brief fault. Its silence was taken for a verdict. | [The call is repeated.](equal-inputs.md) `userapi.TestCopiesThatAnOriginTellsApartAreFetchedWithAWarning` |
| `restore` refused a second `--without` or `--store`, which its own message asks for. | The guard against repeated flags did not know their type. | `cli.TestNoFlagIsDroppedOrReadAsOctal` |

Not fixed: three users with outputs of 0.4% of the stores each filled them to the end (`full` 7402), since each user who is not yet held may run one more job. With outputs of 0.08% they stopped in time. [The stores now stop such a wave themselves.](rationing.md#the-first-wave)

## Runs

| Run | Seed | Commit | Calls | Tasks | Outputs verified | Restores | Result |
|---|---|---|---|---|---|---|---|
| `all` | 7101 | `69a924da` | 18,529 | 634 | 5,513 | | One matchmaker's 300 MB filled beside its `replica.damaged` folder. It served again once that was deleted, which later runs do. |
| `all`, three members | 7103 | `d3105ee3` | 6,010 | 312 | 874 | | Sound |
| `all` | 7902 | `e7e82521` | 5,429 | 325 | 1,197 | | Sound |
| `restore` | 7201 | `69a924da` | 4,309 | 241 | 550 | 3 | Stopped at the second `--store`. |
| `restore` | 7202 | `69a924da` | 15,857 | 591 | 2,461 | 11 | Sound |
| `restore` | 7205 | `1c415f2b` | 7,507 | 295 | 1,062 | 5 | Sound |
| `restore` | 7900 | `e7e82521` | 7,060 | 195 | 260 | 5 | No service for 60 s; see below. |
| `copies` | 7501 | `85b9d9cd` or just after | 14,163 | 840 | 4,839 | | Leaders differed by a new field, since I had rebuilt the program under the running grid. Nothing else. |
| `copies` | 7903 | `e7e82521` | 4,887 | 320 | 1,437 | | Sound |
| `upgrade` | 7301 | `69a924da` | 4,491 | 278 | 1,212 | 2 | Sound |
| `upgrade` | 7901 | `e7e82521` | 3,532 | 223 | 811 | 1 | Sound |

- `full` 7401 found the held user, and 7402 the stop. In 7403 my script took the new refusal for a failure. 7900 was sound.
- `locks` 7601, 7602 (bindfs) and 7900 were sound, with 480 outputs each.
- Replays of 100 slots had no violation: `faults` 7701, and `storm` 7702 and 7900, with 2,133 commits together.
- Of `.ci/faults 7801 40s`, six tests passed, one found the refusal above, and three could not build, since Go's cache was emptied meanwhile. Those four passed on that seed after the fix.

**Slow links to all the stores.** In `restore` 7900 every store's link carried 0.2 to 2 Mbit/s behind a queue of 1.5 s. Pings were lost, each loss began the sending of the state again, and the restored
group confirmed nothing for 60 s, saying why. I do not know whether it would ever have got through. The run now mends such links after 20 s and then demands service, which is less than it first demanded. On the same seed it was then sound, with 5 restores and 937 outputs.

A second model then ran the first, stricter form again, since the easing hid a real fault. It failed in 4 runs of 4: once as the code was, and three times with pings allowed ten minutes on the connections that carry states.
With that change the entries' connection was lost instead, or the connection of `restore` itself before it had the change too, so it was not kept. The fault stays open as bug 2391. Nothing was lost in those runs.
A fix has to send a state in pieces that outlive a connection.

## Tests that were replaced

All tests outside `internal/site` that this release removed were listed, and the changed fault tests read against their old form.

| Test | Verdict |
|---|---|
| `userapi.TestTheUserWhoFillsTheStoresIsHeldAndOthersGoOn` | It had been eased after a failure, from 36 commits and an upload of 1 MiB to 25 and 4 MiB. The first form was wrong, since at 36 the upload may rightly be let in. It now demands 39 and 1 MiB. |
| `queue.TestABackupWhoseTimeIsBehindSendsNoVersionBack` | It had been deleted, though its bug remains in restores without the stores' log. It is back, with its row among the known issues. |
| `TestAListWithTwinsNeedsTheOriginThatHasThem` | Its successor is wider, and weaker in one place: `tess logs` does not check. That has a row among the known issues. |
| The tests of restores | They gained `--backup-only` and nothing else, and the restore with the log has tests of its own. |
| The live upgrade | It starts from 0.6.0, with the same load and faults. The one of old usage now stops the 0.4 grid for it. |
| Tests of 0.4 and 0.5 peers, and of the origins' memory of mount points | They went with their features. The successors of the latter demand a wait in more cases. |
| The tests of sending files again | They tested code that is gone, so they could not be compared. The 21 earlier scripts that send files to a retry or a merge pass. |
| The replay's checker | Its limits are unchanged for scenarios without crashes, mirrors or uneven machines. |
| `store.TestNoCopyIsDroppedBesideABadOne`, and the setup of the tests of surplus copies | They now allow for a good third copy, which a busy machine can cause. The first still fails if a keeper vouches for a copy without reading it. |

## The last check

An independent model tester upgraded a grid of 0.6.0 a server at a time, under load. At each of nine stages, four of them with a region cut off, users made 26 requests that cover what 0.7 adds.
A leader of 0.6 took `--priority` and `--reuse`, and ignored them in silence. It also gave a false cause for `--extend`, and made a dataset before the command noticed that its metadata was gone.
The client now checks before any such request (`client.TestAnOldLeaderIsAskedForNothingThatItWouldIgnore`). Programs that call the API directly have no such check.
GPU jobs were only seen to wait, and regional stores were added after the upgrade, as the changelog says.

These runs used 5944b445, at a load of 90 to 370 on 32 cores. None showed a loss or a wrong result.

| Run | Seeds | Result |
|---|---|---|
| That upgrade, in order and with one site's pilots first | 40470, 40471 | 178 right answers and 56 refusals with a cause, in each. With options dropped on purpose it gave 54 violations. |
| `.ci/faults`, 40 s | 40401 | All 13 tests passed. |
| Replays of `faults` and `storm`, at scale 0.1 | 40402, 40403 | Passed. |
| Cuts, relief, analysis, columns and outputs | 40410 to 40461 | Passed. |
| The first check, above | 40430 | Nine parts of ten passed. After the third change of leader, a held user started 16 jobs (2670). |
| Reads while two or three stores are away | 40480 | None of 839 was stale. |

The cause of 2670 was not found. Six more runs were to compare this build with c25c5c1c, but on both, with disks in memory, the user was never seen held within 150 s. That is unexplained too.
An earlier run of the last row failed: after a restore the grid refused to serve, and said to restore again (2671). Entries that a killed leader had sent may have reached the stores late.
Two tries to repeat it stopped sooner, since a store with an empty disk does not listen without matchmakers, and the script did not give `--without`.

Of 287 older cases, 276 passed on 10743412. Four need live 0.4 or 0.5 peers, four meet behaviour that was changed on purpose, two are bugs 118 and 211, and one passes once it looks in the pilot's new folder.

A probe of a slow cache had been given 500 s for each of five tasks, in place of 100. The first limit was wrong, since one copy of its data needs 108 s, but the second was laxer than it had to be.
It now has 324 s for all five, which is three pilots' copies, and took 152.
