# Checking the promises of 0.9

An independent model tester, which wrote none of this release before the check, listed the promises, recorded what clients sent and got back while nodes failed, and
checked the record against each. It then tried to break each new rule as an operator would. The machine had 32 cores at a load of 30 to 135 from other work, so no time here means anything.

## What is promised, and how each was tried

| Promise | Tried by |
|---|---|
| P1. An acknowledged task stays, ends, and has one id for its key. | Every run. In an operator's run a user submits several times a second, so something has just been acknowledged at any fault. |
| P2. One commit for each job; its output stays, whole, on the stores or at its destination. Each step counts once. | Each line of an output names its task, file, step and a nonce, and is followed through chains, merges and deliveries. |
| P3, P4. Right bytes, and one fetch for each block. | Checksums in every output, damaged caches, and the origin's log in `reclaim`. |
| P5. A refusal has a time to retry. | Every answer, and `room`. |
| P6. A reclaim costs one save and no try. | `reclaim`, `thin`, `ops` |
| A store exists only once it has been made. | `swap`, `disks`, `newtoken`, `undermount`, `undercut` |
| An output commits only when two sites hold it. Damage is mended from the third copy. | `cutloss`, `twosites`, `sites`, `rot` |
| Nothing is confirmed until a majority and two stores have it, and a new store counts once the log names it. A restore finds it all, or refuses. | `oldmajority`, `small`, `twosites`, `restoresite`, `restorenew`, `churn` |
| After a full stop any majority elects a leader, and losing a site needs no human. | `site`, `sites` |
| Servers work on the leader's grants: with no leader, across regions, and through rotations. | `stock`, `region`, `keys`, `retire` |
| A relay vouches for the pilots that live, and for no other. | `vouch`, `uploads` |
| A grid of 0.8 upgrades a server at a time. | `upgrade`, `upstock`, `upfive`, `newclient` |

## Method

Each node has a network namespace. The history runs are those of [the check of 0.7](promises-0.7.md), grown by a model reviewer: `all` has 22 kinds of fault on ext4 disks of 300 MB, and `faults`, `ops`, `room`, `reclaim` and `thin` mix
users' options under one family of faults each. `pairs` compares random options with a model. Three things were changed in them, each for a stated rule:

- A wiped store gets `tess store init`.
- Text files that are paired as friends get `--friend-list`.
- Of a destination's manifests, the one that lists the most jobs is read.

An operator's run plays one story from the manual, mostly under the same users and always with the same checker. After each fault that needs no human a job must commit within a minute, and `tess grid --check` must pass within 90 s of the repair.
The checker plants up to 15 faults in a copy of each record, and named them all.

## Found

| Seen | Bug |
|---|---|
| After a rotation, three stores started with no disks, and 16 outputs were lost under the mounts. | [5030](bugs/5030-renewed-token-makes-a-store.md), fixed |
| Outputs committed in old folders under the mounts, before the leader had refused those stores. | [5037](bugs/5037-commit-on-copies-under-a-mount.md), fixed |
| Three sound matchmakers of five elected nobody. | [5035](bugs/5035-replacement-on-a-dead-members-word.md), fixed but for [5036](bugs/5036-loss-during-a-replacement.md) |
| A damaged matchmaker's disk stayed full. | [5033](bugs/5033-damaged-state-is-measured-short.md), fixed |
| A store with a damaged identity needed a human. | [5031](bugs/5031-damaged-identity-stops-a-store.md), fixed |
| A held job was shown as queued, and the check blamed a link for the stores. | [5032](bugs/5032-held-job-shown-as-queued.md) and [5034](bugs/5034-check-blames-the-link-for-the-stores.md), fixed |

Both losses came from the same rule, and both were found by reading it. No random run came near them, since none mounts a disk late.

## Runs

A commit with a plus had that bug's fix on top. A seed fixes the draws and not the timing, so a repeated seed is not a replay.

| Run | Seed | Commit | Tasks | Result |
|---|---|---|---|---|
| `all` | 9201 | `22344135` | 263 | Sound |
| `faults` | 9204 | `22344135` | 477 | Sound |
| `ops`, with 6 restores | 9202 | `22344135` | 860 | Sound |
| `room` | 9205 | `22344135` | 655 | Six refusals over quota, which are the known [3524](bugs/3524-send-is-refused-over-quota.md). Otherwise sound. |
| `reclaim` | 9206 | `22344135` | 491 | Sound |
| `thin` | 9207 | `22344135` | 807 | Sound |
| `pairs` | 9203 | `22344135` | 772 | Sound |
| `site`: full stops without a site, which returns old or empty | 9210 | `22344135` | 74 | Sound |
| `restoresite`: two stores go with all three matchmakers, or the only one | 9211, 9222 | `22344135` | 55, 59 | Sound. The sole matchmaker waits until those stores are remade, and says so. |
| `small`: groups of one and two, on old and empty disks | 9212, 9220 | `22344135` | 76, 70 | Sound |
| `oldmajority`: a majority that lacks what was confirmed | 9213 | `22344135` | 128 | Sound: it waits. |
| `cutloss`: a cut, and then a lost site | 9214 | `22344135` | 103 | Sound |
| `twosites`: sites are drained, and declared lost | 9215 | `22344135` | 244 | Sound |
| `restorenew`: stores that the backup lacks, and one lost after the restore | 9216 | `22344135` | 102 | Sound |
| `keys`: rotations in a cut, and a backup from before them | 9218 | `22344135` | 137 | Sound |
| `region`: a region with stores is cut off | 9219 | `22344135` | 371 | Sound, but no job was handed out, so `stock` was written. |
| `stock`: chains and deliveries with no leader, through restarts, a rotation and a restore | 9224 | `22344135` | 624 | Sound. 903 handouts committed. |
| `newtoken` | 9223 | `22344135` | 76 | **5030** |
| `newtoken` | 9223 | `95dfcb94` + 5030 | 62 | Sound |
| `upgrade`: among faults, with long jobs and dropped copies, past the shared keys, and then 0.8's backup | 9221 | `95dfcb94` + 5030 | 564 | Sound |
| `upstock`: the leader is lost at each stage of an upgrade | 9225 | `95dfcb94` + 5030 | 642 | Sound. Handouts committed at every stage. |
| `all` | 6701 | `a070943e` | 588 | **5033** |
| `all`, only ten kinds, on disks and cuts | 9231 | `a070943e` | 415 | Sound |
| `swap`: folders are swapped and unmounted, alone and together | 9217 | `a070943e` | 250 | Sound |
| `uploads`: 20,000 pilots beside uploads that fill their link | | `a070943e` | 2 | No lease ran out, and the check passed each time. |
| `all` | 6701 | `a1b7c461` | 240 | Sound |
| `sites`: a random site is cut, frozen or lost, 15 times | 9241 | `a1b7c461` | 706 | Sound |
| `sites`, with no stores in regions | 9242 | `a1b7c461` | | **5035**, at the first site |
| `retire`: keys are retired under chains, and a restore moves the matchmaker | 9243 | `a1b7c461` | 46 | Sound |
| `disks`: further disks come late, are swapped, and go while in use | 9244 | `a1b7c461` | 282 | Sound |
| `sites`, 45 times in all | 9242, 9246, 9247 | `a1b7c461` + 5035 | 2,056 | Sound |
| `newclient`: new options on a grid that is half upgraded | 9245 | `a1b7c461` + 5035 | 124 | Sound. A task with `--reuse` waits for upgraded pilots. |
| `rot`: two stores are damaged, or one is and another lost | 9251 | `a1b7c461` + 5035 | 184 | Sound |
| `upfive`: five matchmakers of 0.8, two of them demoted, and a dead store | 9253 | `a1b7c461` + 5035 | 309 | Sound |
| `churn`: stores come and go, with 39 restores of old backups | 9261, 9262 | `a1b7c461` + 5035 | 1,473 | Sound. Three restores refused until given a newer store's address. |
| `vouch` | 9252 | `80f9aa2e` | 726 | Sound. A frozen or cut-off pilot lost its job in 4 to 7 s, with a lease of 4 s, and a living one never. |
| `all` | 9271 | `80f9aa2e` | 341 | Sound |
| `faults` | 9272 | `80f9aa2e` | 592 | Sound |
| `ops` | 9273 | `80f9aa2e` | 863 | Sound |
| `upgrade` | 9274 | `80f9aa2e` | 496 | Sound |
| `pairs` | 9275 | `80f9aa2e` | 391 | Sound |
| `sites`, 15 times | 9276 | `80f9aa2e` | 726 | Sound |
| `undermount`, `undercut` | 9281, 9282 | `80f9aa2e` | 167, 138 | **5037** in both |
| `undermount`, `undercut` | 9281, 9282 | `80f9aa2e` + 5037 | 151, 121 | Sound. After the second, the check blamed a pilot for the jobs that ran again. |
| `all` | 9291 | `968d6dae` | 264 | Sound |
| `faults` | 9292 | `968d6dae` | 441 | Sound |
| `ops` | 9293 | `968d6dae` | 453 | Sound |
| `upgrade` | 9294 | `968d6dae` | 430 | Sound |
| `cutloss` | 9295 | `968d6dae` | 77 | Sound |

The last five came after every fix above. Nine more runs stopped at mistakes in the tester's own scripts, and were repeated with the same seed: `pairs`, `small`, `upgrade`, `upstock`, `newclient`, `upfive`, `swap`, and `vouch` twice.
In `swap`, a matchmaker had joined with a second token while unmounted, so its old folder was refused, as the manual says. In `vouch`, no lease ran out, on 0.8 either:
a grid's first leader gives a grace of the default lease, though the layout then shortens it.

## The changed tests

The tester read the removed and changed lines of the tests of tokens, stores, the log's copy, replication, relays and dispatch.

| Change | As strict? |
|---|---|
| Tests of waivers, pauses, witnesses, the rebuilt state, `/etc/fstab`, commits at one site, and releases before 0.8 were deleted. | They went with their code. Each rule that took their place has a test that asks for more. |
| The tests of demotion were deleted. | Two held what is still promised: a site that fails a link at a time, and a member that has moved. Both are back, and pass. |
| `TestARestoreSaysThatTheStoresLackAnAdminsChange` was deleted. | No: the message stayed, with no test. It is back, with a store in the cache's place. |
| Restores with stores down give `--without`, and tests of tokens use real grants. | Yes. Only their set-up changed. |
| The table of stores' folders was rewritten. | No: its last row asserted 5030. |
| The simulation of the log's copy gives its last restore every address. | No, so a restore that is given none is now checked just before. Seeds 92,001 to 94,000 pass. |
| That simulation gives the directory to a store that has lost data. | Yes. Real stores get it when they report, which the check waits for, and `churn` agrees. It still catches a store enrolled at once, one enrolled on one old store's word, and an entry confirmed by one store. |
| The simulation of replication lets unconfirmed entries differ after an old disk. | Yes, for what is promised. It catches a testimony with no floor, and one with no new era. Seeds 92,001 to 92,250 pass with the fix of 5035. |
| The test of a starved cache became a real one. | It fails without the verdict, and without the timer. It adds to the timed waits, and starves nothing. |

The simulation of the log's copy does not notice a leader that never doubts its own disk, and neither did that of 0.8.

## What the check does not judge

- Speed, real distance, and any size beyond 20,000 simulated pilots. Resumed transfers of a large state were not tried, nor the scrub's week: damage was found by `--deep`.
- A server that lies, or uses what it was not granted. The runs show only that sound work gets its grants.
- Leases in a run's first minute, unless the leader has changed.
- Destinations other than a folder, and one that moves. Clocks that jump. Factories, and the Python package.
- Two faults where one is promised, such as an old store's disk together with a lost one. A restore then still says that nothing is lost.
- Why another run of `uploads`, on a busy disk, once ended with 8 to 13 single copies on each store. That count includes uploads whose second copy has just failed, which have not committed. It did not recur.

## The second check

Another model tester repeated the check after the planner, the format of saves, origins' trees, caches' records and cancelled jobs' logs had changed. The load from other work was about 60.
The scripts had the three edits above. Beside their users, four new runs have more:

- **Programs that save.** Each has 0.6 to 9 MB of state, which it changes in place, grows and shrinks, and which must end with the hash that a model gives. They exit to save, save on a signal, or use `--auto-save`.
  Each reports four ticks a second, and saves every 2 s. A resume may lose 9 ticks, or 17 from an image, which may take an interval to store.
- **Cancellations**, some after a hold. `tess logs` must give each finished step once and in order, and the same lines at the end of the run.
- **Faults.** A cache is killed just as a save's file grows, or during or after a last save on notice. It returns at once, after 5 s, or empty.

`saves` has those faults, reclaims and lost leaders. `full` adds caches of 40 MB whose disks are filled. `mixed` adds cuts, pauses and lost disks, and `upgrade` begins on 0.8.0. Those two do not judge how much is lost.
In all of them, a program with `--checkpoint` lost at most 8 ticks, which is its interval, and one with `--auto-save` 10. Jobs that were raced are left out of that.

| Run | Seed | Commit | Tasks | Result |
|---|---|---|---|---|
| `all` | 53001 | `2bb0853d` | 176 | Sound |
| `reclaim` | 53002 | `2bb0853d` | 342 | The tester had left `--friend-list` off ROOT files, so a task failed, rightly. |
| `saves` | 53003 | `2bb0853d` | 157 | Sound |
| `upgrade` | 53004 | `2bb0853d` | 126 | Sound |
| `full` | 53005 | `2bb0853d` | 139 | **[5303](bugs/5303-logs-in-a-save-on-the-stores.md)**. The checker also wanted logs of two jobs that may have saved nothing, and was corrected. It still names the other two. |
| `full` | 53005 | `b9e7f107` + 5303 | 140 | Sound |
| `reclaim` | 53002 | the same | 260 | **5304**, open: a job started at a site 64 ms after its drain, where the checker allows 50. |
| `mixed` | 53006 | the same | 158 | Sound |
| `faults` | 53007 | the same | 309 | Sound |
| `ops`, with 5 restores | 53008 | the same | 595 | **[5305](bugs/5305-waiting-for-a-region-that-is-avoided.md)**, which led to **5306**, open |
| `thin` | 53009 | the same | 485 | Sound. Its tiny caches fetched 1.9 to 2.0 times the distinct blocks. |
| `thin` | 53009 | `778eda0c` | 499 | Sound, with 2.1 times |
| `saves`, with states of 30 and 60 MB | 53010 | `b9e7f107` + 5303 | 125 | Sound |
| `room` | 53011 | the same | 426 | Sound |
| `ops`, printing the planner's waits | 53008 | `c86e4791` | 592 | Sound, though it lacked the fix of 5305. So the next row does not prove that fix. |
| `ops` | 53008 | `c01dfca6` | 597 | Sound |
| `ops` for 20 s with no faults, printing the typical length | 53008 | `778eda0c`, `c01dfca6` | | Sound |
| `all` | 53012 | `c01dfca6` | 174 | Sound |
| `full` | 53013 | `c01dfca6` | 120 | Sound |
| `upgrade` | 53014 | `c01dfca6` | 158 | Sound |
| `saves` | 53015 | `c01dfca6` | 132 | Sound |
| `faults` | 53016 | `c01dfca6` | 295 | Sound |

`c01dfca6` has every fix above. Before those, 29 reproductions of earlier bugs in sharing slots, races, bad machines and saves all passed, at `2bb0853d`.
No run had states of gigabytes, two origins, or machines of different kinds.

The tester also read the tests that had changed since `778eda0c`, and ran the old forms of the doubtful ones.

| Change | As strict? |
|---|---|
| The stampede's test summed four seeds, after its one seed had failed. | No, and it hid a loss (5300, open). Over seeds 1 to 12 at a quarter of the scale, finish over bound went from 1.35 to 1.53, and is now 1.45. The largest step is `d6123e20`. The one seed is back, and passes by a hair. |
| The forecast's test allowed 25%, in place of 15%. | No. The forecast was mended, and 15% is back. |
| The test of the stated wait for data gained a job that blocks its slot. | Yes. The wait is stated in typical jobs, and the old workload's job that never ended now lengthens those. |
| The test of large reports uses the policy `warm-first`. | Yes. It needs whole jobs, and the planner now cuts these. |
| Races take the next free slot, and preemptions have no cap. | Yes, for what the design now says. |
| The readers behind a thin link have a file each. | Yes. Pilots would keep a shared one. |
| The test of a cache's damaged secret was deleted. | Yes. New blocks have no secret, and another test loses that of old ones. |
| Tests of tags and fields for releases before 0.8 were deleted or renamed. | They went with their code. |

## The third check

A third model tester, which had written none of tess, repeated the check after old tasks' records had moved to the stores. The load from other work was 40 to 100. Every grid had `archive_after: 1s`, an upgraded one from its last matchmaker's upgrade on.
The promises are those above, and these:

| New promise | Tried by |
|---|---|
| Every command works on an archived task as before, or exits 75. Its records last as its outputs do. | Users who come back to tasks after 4 s or more, with `get`, `jobs`, `show`, `why`, `logs`, `status`, `retry`, `rm` of jobs and tasks, merges, `--input-task`, `dataset add --from-task` and `export`. The older users bring `--reuse`, expiry and quotas. |
| Any backup restores them. With `--backup-only`, what was removed since stays gone, and can be removed again. | Restores in the run, from before and after archivings, and `--backup-only` at its end. |
| A commit need not wait for a third copy, which repair then makes. Bulk transfers take turns. | Two stores in a region with a link of 16 Mb/s. At the end two stores are wiped in turn, and all is read again. |
| A pool's map gives what a plain one does, and leaves nothing for the next. | A notebook whose functions spoil their events, and which takes up old maps again. |
| Pilots renew their tokens, so a key can be retired. A downtime costs no try. | A rotation and a plain retirement at the end, except after an upgrade, and downtimes in the run. |
| Pins, narrowed servers and the planner's changes cost no answer. | Every run but the first two, which set `GOMAXPROCS`. In the `old` runs most jobs that save were raced, with `--auto-save` too. |

The `old` runs have all those users. `mixed` has the earlier faults, lossy links, crawling programs, and new leaders with most stores down. `ops` has mostly restores and drains of stores.
The kernel had no `netem`, so a lossy link is one of 2 Mb/s with a queue of four packets.

Reading found two bugs, and a real grid confirmed each. Neither lost data or gave a wrong answer, and the first two runs, which had them, showed neither.

- [5540](bugs/5540-status-needed-a-volume.md): one archived task with skipped jobs stopped expiry and `max_wait` for the whole grid.
- [5541](bugs/5541-removed-tasks-stopped-archiving.md): after `--backup-only`, nothing was archived again.

| Run | Seed | Commit | Tasks | Result |
|---|---|---|---|---|
| `ops` | 55401 | `693860c8` | 472 | One user was left with 6,235 bytes. The likely cause is a `retry --send` that met a restore, since an upload in doubt is charged for a day. The checker allowed that only for `submit`, and now does for both. |
| `all` | 55402 | `693860c8` | 191 | Sound |
| `old mixed`, `old ops` | 55403, 55404 | `7c12fee1` | 305, 191 | Every check of `show` failed, since the checker compared base64 with hex. Otherwise sound. Each had been started twice before, and stopped at a mistake in the script. |
| `old upgrade` | 55405 | `7c12fee1` | 500 | The script gave the pool 0.8's client, which refused it. Otherwise sound. |
| `faults`, with long cuts | 55406 | `7c12fee1` | 432 | Sound, but nothing was handed out, so the next run was written. |
| Handouts whose news comes after the archiving, or again from a relay's old disk | 55407 | `7c12fee1` | 40 | Sound. 64 handouts committed, and no output changed. Late ones leave no trace, so they were not counted. |
| `saves` | 55408 | `7c12fee1` | 160 | Sound |
| `old mixed` | 55409 | `75df4b46` | 433 | The checker wanted logs of a cancelled job that had never started. It was corrected, and the same record passes. |
| `old upgrade` | 55410 | `75df4b46` | 411 | Sound |
| `room` | 55411 | `75df4b46` | 551 | 16 refusals over quota, which are the known [3524](bugs/3524-send-is-refused-over-quota.md). Otherwise sound. |
| `old upgrade` | 55421 | `b105ed85` | 464 | Sound |
| `all` | 55422 | `b105ed85` | 202 | Sound |
| `ops` | 55423 | `b105ed85` | 582 | Sound |
| `old ops` | 55424 | `b105ed85` | 252 | Sound |
| `saves` | 55425 | `b105ed85` | 131 | Sound. No resume lost over 8 ticks, which is one interval. |
| `thin` | 55426 | `b105ed85` | 540 | Sound. Its tiny caches fetched 1.7 and 1.9 times the distinct blocks. |
| `old mixed` | 55427 | `b105ed85` | 314 | Sound |

The last seven came after every change to the code that this check knows of. No run had a task of more than one volume, which only the queue's tests cover here. What a raced job loses in a reclaim is still not judged.
Nobody else has read the two fixes, or the corrections to the checker.

| Changed test | As strict? |
|---|---|
| Those of the queue, upgrades and the simulated grid now archive, and read through volumes. | Yes. But none read a status without the volumes, which hid 5540. |
| Those of the cache's window follow new signatures. | Yes. No expectation changed. |
| The test of pins learns of them from outside, since a program no longer can. | Yes. It keeps its seven cases and adds three. Those that open a status run once, since that ends all pinning. |
| The test that the task with least left crosses the link first was deleted. | It went with its rule, which the design no longer states. |
| The test of several files on order asks about mirrors, and not about short jobs. | Yes, for the new rule. Its counts are the same. |

The fix of [5094](bugs/5094-repair-sent-copies-twice.md) was read too, and is sound. Every claim is released on every path, and an object that another repair has claimed stays in the backlog, so a drain still waits for it.

## The earlier testers' scripts

Earlier model testers left 403 scripts, each of which shows a bug of 0.5.0 or 0.7.0. Another model, which had written none of tess, ran them all as written at `f84c8545`, at a load of 30 to 80, and 382 passed. All but three were also run on 0.8.0, and the last lines compared.

| The other 21 | Why |
|---|---|
| 1 | A regression: [5680, with 5681](bugs/5680-last-save-confirmed-with-one-copy.md), fixed. |
| 1 | The known 5283. A copy that does not wait for `grid --check` passes. |
| 5 | A mapped function returned a bare number or list. |
| 5 | The new rules for stores: two of them, at two sites, `store init`, and new ones that count only once old ones have heard of them. |
| 4 | `manifest-N.json` in two, `--replace-meta`, and Python jobs that wait for a pilot that traces. |
| 2 | They fail on 0.8.0 too. One wants a resumed job's logs joined, and the other an election by four of five with no stores. |
| 1 | The machine lacked `nft`. It passed once that was installed. |
| 2 | They need coffea, which could not be installed, and were not run. |

The 16 in rows three to six pass as copies with the edit that the changelog gives. Five more passed only because their bare results are now refused, which the comparison with 0.8.0 showed. Their copies declare the result, and pass. All these copies also pass with their triggers left out. Nobody else has read them.
Those on upgrades start from 0.8.0. From 0.6.0, which no longer upgrades while it runs, four of the six stop in their set-up. Two of the six are about what a leader of 0.6.0 ignores, and so now prove little.

The script for 3113 now stops early, since new stores confirm nothing. If its operator declares the old stores lost, and later starts their folders against the manual's word, a restore forgets a committed task and says that nothing is lost.
That is the known 5093. In that story 0.8.0 refused the restore, on the word of the witnesses that [were deleted](log-rule.md).

| Whole run, with the copies and three checkers of histories | Result |
|---|---|
| `3b90edd6` | One script hung in its set-up, having passed before. It was not the load: [5682](bugs/5682-sole-leader-never-confirms-its-reads.md), fixed. |
| `07139703` | 379 pass as written and 25 as copies. Two fail, on 5283 and 5093, and coffea's two were not run. |

## The last check

First, the third check's scripts were run unchanged on `f84c8545`, after a cache's two swapped flags had been fixed. All three runs were sound: 56001 was a live upgrade, 56002 had all faults, and 56003 thin links.

Another model tester, which had written none of tess, then checked the release. It found two faults and fixed them itself, so it is not independent of those fixes. Other models read both. The load from other work was about 70, and 150 for five minutes.

Reading the scripts showed what they did not judge. Raced jobs were left out of P6, and in most runs nearly every job that saved was raced. No link lost packets at random. Nothing was skimmed, no matchmaker was removed, and no fault was planted for pools or old tasks.
The new runs, named `last`, have the users of `old`, and these too:

| Promise, or change since the third check | Tried by |
|---|---|
| A saved program goes on exactly where it was. | A pipeline with a thread, two child processes and a mapped file, under `--auto-save`. Its output is compared with that of an uninterrupted run. |
| P6, for raced jobs too. | Each tick names the one before it. Wherever a run ends, the line of ticks that committed may be only one save behind it. The limits are the same 9 and 17 ticks. |
| A skim has each event once and in order. | Parquet and ROOT files, their counts, and a map over them are compared with a plain loop. |
| Lost packets cost only time. | Both regions lie behind a TUN device with a round trip of 40 ms, which drops 0.2% or 1% of packets. `mixed` has bursts of 10%. A run carried about a million packets. |
| A last save has two copies, and saves cross regions. | A cache is wiped as soon as a pilot has left on notice. A region loses all its pilots, or all pilots go in turn. |
| Matchmakers can be removed under load. | The group shrinks to one, commits a job, and grows again. |
| A damaged manifest costs nothing. | A bit is flipped in its second record, on a matchmaker or a store, mostly with the write-ahead log removed too. |
| Parked outputs commit once, whole. | A cut-off region makes outputs of 50 bytes to 1.5 MB, and one of its servers is killed as they leave. |
| A restore gives no file's number twice. | Every store goes back to an old folder. A new file of the same name and size must then give its own bytes, in both regions. |

`saves` has only faults under which P6 holds, and judges it. `mixed`, `ops` and `upgrade` do not. A `last` run fails if one of its main checks had nothing to look at.

**Can the checks fail?** A script spoils one field of one event at a time, some 25,000 times for two records. All 95 kinds of check in `last` failed for some planted fault, as did all 81 in `old`, and the 51 in `ops`, `room` and `reclaim`.
In the final round's records 95 of 96 did. The other, on resumed pipelines, had failed in the earlier trial.

### Found

- [5760 and 5761](bugs/5760-racer-with-images-goes-on-alone.md): a raced job with `--auto-save` lost work without bound, against P6. One limit is left, and the page of promises states it.
- [5762](bugs/5762-matcher-never-returns.md): the leader's planner looped for ever, and the grid stood still.

Neither lost an output or gave a wrong answer.

### The first round

| Run | Seed | Commit | Tasks | Result |
|---|---|---|---|---|
| `saves`, `old upgrade`, `all`, `ops` | 57001 to 57004 | `d9746009` | 1,091 | Sound |
| `last saves`, 1% | 57005 | `d9746009` | 157 | Two mistakes of the tester's. Its reader of Parquet did not work with this pyarrow, and the check counted a racer that gave way beside a live rival (1, below). |
| `last ops` | 57006 | `d9746009` | 409 | That reader again. The script also waited for `grid --check` with two matchmakers, which rightly fails. |
| `last mixed`, 0.2% | 57007 | `d9746009` | 254 | That reader again. Otherwise sound. |
| `last saves`, 1% | 57005 | `d9746009` | 166 | **5760** |
| `last ops`; `last upgrade`, 0.2%; `last mixed`, 1% | 57006, 57008, 57009 | `d9746009` | 813 | Sound |
| `last saves`, with pilots going in turn | 57010 | `91999f57` | 138 | **5760 and 5761** |
| the same | 57010 | a draft of the fix | 155 | A job lost 10 ticks where 9 are allowed. Its dead pilot kept its lease, and a racer finished first (2). |
| `last saves`, 1% | 57005 | that draft | 127 | No promise was broken, but no pipeline had committed on a second pilot, so it failed for lack of evidence (3). |
| both again | 57010, 57005 | `203ca314`, before a rebase | 359 | Sound. The second ran for 90 s in place of 70, with pilots going in turn too. |
| `reclaim` | 57011 | the same | 241 | Sound |
| `room` | 57012 | the same | 316 | The check of priorities blamed a job that was bound before the higher task was sent (4). The same record passes the corrected one. |
| The first eight runs of the final round, but for `room` | 57021 to 57028 | `203ca314` | 2,050 | Sound |
| `room` | 57027 | `203ca314` | 225 | **5762**, and one refusal that is the known 3524 |
| `room` | 57027 | with the fix of 5762 | 515 | Four such refusals. Otherwise sound. A seed does not fix the timing, so only the fix's own test proves it. |

Two more starts ended at once, since the draft had not compiled. The checks were corrected in four ways:

1. A racer may give up its lead while its rival runs on, as the design says. A second model found the first form of this too loose, since it did not ask whether the rival lived, and let any later attempt make up for the loss.
   Now the rival must live, or one of the next two attempts must take the lead up. Seven kept records were judged again, with the same verdicts.
2. A grid's first leader lets no lease run out for a minute, so the runs now begin with an election. No limit changed.
3. A pipeline counts as resumed if `tess why` says that the attempt which committed went on from a save.
4. No job of a lower priority may start after the higher task was acknowledged, and before all of that one's jobs have started. The second model found this as strict.

Nobody else has read the second and third.

### The final round

All ten runs were of `002624bb`, which has every fix. Each was made once.

| Run | Seed | Tasks | Result |
|---|---|---|---|
| `last upgrade` from 0.8.0, 0.2% | 57101 | 304 | Sound |
| `last ops`: 4 restores and one from old folders, 4 shrinkings, 4 damaged manifests | 57102 | 361 | Sound. 68 handouts committed. |
| `last mixed`, 1%, with old and empty disks | 57103 | 281 | Sound |
| `last saves`, 1% | 57104 | 260 | Sound. At 157 ends of runs, no job was over 8 ticks behind, which is one interval. |
| `all`, with power cuts and full disks | 57105 | 231 | Sound |
| `reclaim` | 57106 | 312 | Sound. Each region fetched each block once. |
| `room` | 57107 | 383 | Three refusals over quota, which are the known [3524](bugs/3524-send-is-refused-over-quota.md). Otherwise sound. |
| `thin` | 57108 | 498 | Sound. Its tiny caches fetched 1.9 and 2.1 times the distinct blocks. |
| `old ops`, with `--backup-only` and a key's retirement | 57109 | 360 | Sound |
| `last saves`, with pilots going in turn | 57110 | 301 | Sound, at 197 ends |

They had 106 skims, 267 maps in pools, and 90 saved pipelines, of which 29 committed from an image.

**Not judged.** All pilots were of one class, so no image was refused, and the limit that 5761 leaves was read and not tried. No request of the final round was refused for overload, so P5 rests on the other tests.
P6 is not judged across cuts, nor with states of over 50 MB. Only `reclaim` judges P4, and it has no lossy link.

### On the release's code

One condition in the reader of ROOT files changed after that round. So the author of that change ran the checker's eight scripts again, unchanged, on `4b1069c8` with seeds 57201 to 57208.
Seven had no violation. `room` had two refusals over quota of tasks with `--send`, which are the known 3524. The earlier testers' 408 scripts, on `002624bb`, gave the same results as above.
