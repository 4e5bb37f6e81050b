# The real servers run in virtual time

## The problem

Four simulators covered a fifth of the servers' code, and none ran `dispatch`, `relay`, `delivery`, the stores' repair or the pilot. Tests of real
processes cover those, but with a lease of 2 seconds and links that lose nothing. An independent model tester found three collapses in 0.8.0 that need
the real lease and an ordinary long link. A model reviewer's spike showed that the real servers can run under `testing/synctest`, but it patched
Go's runtime, took its seams from global variables, had one fault at a time and lost no unsynced write.

`internal/simgrid` is the result. [Its page](../internal/simgrid/README.md) says what it does and cannot do.

## Decisions

### Locks: mend them, and leave the runtime alone

Virtual time stands still while a goroutine waits for a `sync.Mutex`. The spike made the runtime count that as idle, which any release of Go may break.
Here 15 locks that are held during a wait became a `turn.Lock`, which is a semaphore. A watchdog on the real clock names the goroutines when time stands still.
It goes by their states and not by a timeout, so a busy machine does not set it off.

The spike knew of one such lock. Three more stopped runs, and the rest came from a search for waits between `Lock` and `Unlock`. Others surely remain on paths that no seed has taken.

Two are in Go's own HTTP, and `simnet` gives way to those. Writes to an HTTP/2 connection never wait. Nor do those of an HTTP/1.1 client that is closing.
My first rule for that let any write of 24 bytes through, which is TLS's last record. It failed in 2 seeds of 24, since that record waited behind a larger write.

### Disks: watch the syncs, and pass no disk in

| Option | Changes to the product | Covers |
|---|---|---|
| One interface for files, as configuration | About 165 calls in many packages | What has been converted, until somebody calls `os` again |
| Only the interfaces that exist | Few | Raft's log, the stores' copy of it and their packs, but not identities, relays' ledgers or saves |
| **A seccomp filter that hands each `fsync` to the test** | None | Every file |

I built only the last. What a power cut leaves depends only on which syncs have returned, so reads and writes need no seam. It also makes syncs free.
Copying a file at each sync would be quadratic for a log, so a folder is watched only for the half minute before its cut.
The price is that a disk cannot be slow. That would have been hard anyway, since Pebble holds mutexes while it syncs.

### Kills

A goroutine cannot be killed, and a server that is cancelled stops in good order, which hides what a crash leaves. So the folder is copied while all goroutines wait,
the node is cancelled, and the copy is put back. A matchmaker with a damaged database replaces its process by `exec`, which at first restarted the whole test.
That is now a seam too, as is the pilot's host name: with one name for all, no job could prefer another machine.

### Seeds do not replay exactly

Go's `select`, maps and timers are random, and only a patched runtime can seed them. Even that diverged in the spike. A seed fixes the shape, the faults and the workloads,
and a failed run keeps its history. Seed 60, below, failed in all three runs, and most other failures were explained from their history alone. One kind, below, was not.

### Faults that last

At first every fault ended. Reading `bugs/` for fixes to revert showed how many concern a fault that stays and leaves a way round it. Any of those passes once the fault has been mended.
So every fourth seed now has one fault that is never mended. Nine of the ten catches below come from those.

## Does it catch anything?

### The three collapses

Each was run on 0.8.0 with only the seams added. They are scaled down, and keep the ratio of bytes to a link's rate.

| Test | On 0.8.0 | Now | CPU |
|---|---|---|---|
| 12 MB of bindings, at 1% loss | 48 of 192 jobs had started after 5 minutes. | Passes | 4 s |
| A relay restarts, and uploads fill 60 kB/s | A living pilot lost its job. | Passes | 10 s |
| A store returns to 300 MB of state | A submission was held once another store stopped. | Passes | 88 s |

The second passed on 0.8.0 with 400 kB/s and 48 slots, and with outputs too small to be striped. Its renewals must outweigh their share of the link, so it has 256 slots and a very thin one.
It shows the uploads' half of that fault. The restart of a relay alone would need thousands of pilots.

The third passed on 0.8.0 twice, and I wrongly took the state for too small. The fault was my deadline's: it gathered evidence before it failed the run, and the late story finished first.
The 86 seeds that had passed until then are not counted below.

### Fixes reverted

Few fixes still revert as patches, so I switched each off by hand. I chose them among the faults that the simulation has, and wrote the lasting faults after reading them. So this shows that it can catch these kinds.
It is no estimate of the share of all bugs that it would find. Each catch's seed or kind of fault passes with the fix.

| Bug | Result |
|---|---|
| [112](bugs/112-second-commit.md), a restore without the stores' log | Caught in the first run, with restores chosen as the fault. |
| [118](bugs/118-four-of-five.md), no leader after a full stop | Caught in the first run, on 0.8.0. |
| [124](bugs/124-leader-cut-from-stores.md) and [1906](bugs/1906-leader-cut-from-origin.md), a leader cut off from stores or origins | Both caught in the first run. |
| [714](bugs/714-pilot-gets-nowhere.md), a pilot cut off from the stores | Caught in the first run. |
| [1031](bugs/1031-large-packets.md) and [4322](bugs/4322-narrow-way-keeps-its-files.md), a leader or cache that loses large packets | Caught in the first and the third run. |
| [1902](bugs/1902-regions-cut-apart-merge-loops.md), regions cut apart | Caught in the first run. |
| [1904](bugs/1904-pilot-reaches-one-lone-store.md), a pilot with one lone store | Missed in 4 runs in which that store had partners, and then caught in the first without. |
| [1908](bugs/1908-resume-on-a-cut-off-pilot.md), a save out of reach | Missed in 7 runs in which the pilot reached the stores, and then caught in the second without. |
| [108](bugs/108-commit-on-old-receipts.md), [712](bugs/712-broken-upload-never-ends.md), 715, [1145](bugs/1145-first-matchmaker-not-readmitted.md), [1901](bugs/1901-store-cut-from-matchmakers.md), [1903](bugs/1903-region-cut-from-stores-keeps-jobs.md), [3110](bugs/3110-rename-not-synced.md), [4010](bugs/4010-cut-off-regional-stores-fail-jobs.md) | **Missed,** in 3 to 8 runs each. I did not find out why. Later fixes may cover some, and others may need larger outputs or rarer meetings of faults. |

That is 10 of 18. I also took out three syncs, and ran seeds of power cuts alone. Without that of the stores' packs an output was lost in the first run, and without that of Raft's log no leader came back in the first.
That of the stores' copy of the log was missed in 8, which had no restore to read it.

## What it found

**A pilot in a crash loop failed sound jobs** (seed 60, when there were 14 lasting faults). It died every few seconds, so it always had free slots, and was given the jobs that it had just lost.
After 50 losses they failed, beside three sound pilots. A job now keeps away from a host on which it has been lost five times. Resting the pilot would not do, since each start is a new one.
The pilot still takes five attempts from each job that it gets.

Three failures were my scenario's, and are how tess is meant to work. A matchmaker's disk from before a restore must be emptied. A restore needs `--without` for a store that has no disk.
No folder can be added while an origin is gone.

It also showed a cost that breaks no promise: while two regions cannot reach each other, the users' stories take 25 minutes in place of 4, since merges wait for parts that they cannot get.

## Fresh seeds

The aim was 1,000, and a busy machine allowed 358, on three builds in turn. **None lost anything or gave a wrong answer.** 351 passed, in 48 virtual hours.

| Seeds | Failure |
|---|---|
| 3043, 4081 and 4162 | **The rate of commits had not returned,** two leases or more after the last fault. For 4081 the cause is [a machine that is taken for slow](bugs/5092-sound-machine-taken-for-slow.md). In the last two, 4 of 48 jobs of 25 seconds ran in a fourth wave, on three pilots, as if the fourth had been given nothing for a wave. No job was lost, and the check passed. Two more runs of 4162 passed. Their histories lacked the committed jobs' pilots, which a late task's now has. |
| 3107, 3118, 4085 and 4181 | No verdict. Time stood still for the mutex of a database that Pebble had abandoned. In 4181 that followed rot in a matchmaker's table. |

Those numbers choose the same faults today, but a new lasting fault changes what every fourth seed does. Two more seeds passed under the race detector, at ten times the cost.

A seed costs 10 to 25 seconds of CPU, and the profile is flat: TLS handshakes take 11%, and `simnet` 5%. One thread is the cheapest, at 14 seconds against 18 with two.

No simulator was deleted. Those of Raft and of the log's copy replay exactly and run far more faults a second, and `bench/virtual` runs nights that are a thousand times as large.

## More fresh seeds

Another 305 ran from 10000, 11000 and 12000 on: 121 on `67c4bacf`, and then, with [old tasks' records moving to the stores](old-tasks.md), 73 on `87e5d67a` and 111 on `3209d95f`. 301 passed, and none lost an output or gave a wrong answer.
The checks were left as they are. [The next section](#those-four-failures) has what became of these four.

| Seed | Failure | Cause |
|---|---|---|
| 11000 | A job that saves lost 120 s. | Its pilot reached no cache or store for over five minutes, after which a program goes on unsaved. P6 states that limit, and the check does not know it. |
| 11080 | Such a job lost 39 s. | The same fault. A second run, with each start noted, showed a racer that was stopped when its rival's pilot died, and a job that went on from the rival's lesser save. That is known issue 4431. The check counts the racer's work as the job's. |
| 10060 | Jobs waited until the run's end. | One of two origins was 4 s away for good, and files with no checksum wait to be compared with its copy. `tess grid --check` named it and the remedy. I did not look into why that distance is too far. |
| 12013 | No verdict. | Pebble's abandoned mutex again, after rot in a matchmaker's table. |

The four scripts of the model tester's that had shown faults passed unchanged on `165533ca`. On `3209d95f`, the burst of bindings and the relay's restart passed at 1% loss, and the other two as they are.

## Those four failures

Three of the four had been put down to a check that was too strict, or left unexplained. Each showed a fault of the product's. No check, limit, workload or seed was changed.

| Seed | Cause | Rule | By itself |
|---|---|---|---|
| 11000 | Only an upload or a fetch counted as a wait for the stores. So a job on a pilot that reached no server waited five minutes to save, ran to its end unsaved, and only then was stuck and moved, with all that work lost. | A save that no server has taken is such a wait too. The job is offered to others after about three minutes, while its program is still held. | The seed passed, and so did 13 others with that fault. |
| 11080 | A racer went on from the last save of a rival that was held for its next. When the rival died, the racer was stopped, since processor time did not show it to be ahead. | A racer leads if it began from its rival's newest save, and the rival has been heard for a whole interval without making another. | It failed again with only the first rule, and passed three runs of three with both. It had also passed once with neither, so a unit test is the better evidence. |
| 10060 | The leader asks an origin for its copy's hash on a new connection, which takes three round trips, and allowed 5 s in all. An origin 4 s away could list a folder, and then never answer for its files. | Each step of reaching an origin adds the time so far to that patience. A dead or frozen one still costs 5 s. | The stories end in under three minutes, where they never did. |
| 12013 | The simulation's. Pebble's timer for compactions waited for the mutex of a database that had failed, which a real process ends by `exec`. | Matchmakers here use Pebble's scheduler that has no timer. | This seed and 3107, 3118, 4085 and 4181 had no verdict in six runs of six, and then all passed. |

The stand-in for a program counts time as its processor's while it is held, which a real one would not. So 11080 would have gone right for a real program that computes, and wrong for one that waits for a GPU. I mended the rule and left the stand-in.

For 11080 I first meant to have the next attempt see, from the saves themselves, that the racer's descends from the rival's. That is exact even if the rival dies unheard. But the leader would not know of the choice, and would race the job from the same save again. It was not built.

For 12013, ending the failed goroutine would release the mutex for all who wait. It would also let a damaged database go on opening in the product, so it was not built either.

## Over a thousand fresh seeds

Seeds 20000 to 21288 ran once each, for about 170 virtual hours. **None lost an output or gave a wrong answer, and five failed.** So the aim of 1,000 clean seeds is missed, by four of the 1,055 that ran with all the product's fixes.

| Build | Seeds | Failed |
|---|---|---|
| `f84c8545`, before any fix | 67 | |
| With the fixes for 11000, 10060 and 12013 | 44 | |
| And that for 11080 | 123 | 20153 |
| And that for 20153: `30d3e130`, or the same before a rebase | 340 | |
| `7b2337d6` | 346 | |
| `91999f57` | 254 | 21005, 21094, 21151 |
| `0af8077e`, with the fix for 21094 | 115 | 21191 |

| Seed | Failure | Cause |
|---|---|---|
| 20153 | A store panicked after rot. | [A damaged manifest](bugs/5710-manifest-loses-count.md), which could also have corrupted a matchmaker's state. Fixed. |
| 21094, 21151 | No leader after a restore. | The simulation's. A matchmaker was killed in the second before it would have replaced its process, and Pebble's record of its lock outlived the kill. The restored state then could not be opened, and was set aside as damaged. 21094 failed again without the fix, and both passed with it. |
| 21005 | No verdict. | A failed database's mutex again, for which other goroutines than the timer's waited. It did not show in two more runs. Open. |
| 21191 | The rate of commits had not returned. | See below. Open. |

A seed took 24 s of CPU on a machine whose load was 30 to 220. The profile is still flat, with handshakes at 11% and allocation at 11%. A build guided by that profile took 23.6 s over 307 seeds, against 24.3 over the 33 before, which is within the noise.

### The model tester's four scripts

Each ran once, unchanged, on `f84c8545`, and passed. They were not run again after the fixes above.

| Script | Load of 32 cores, at its start and end | Result |
|---|---|---|
| A burst of bindings, at 0.2% loss | 97, 47 | All 19,200 slots had a job within 60 s. |
| The same at 1% | 72, 43 | 18,358 had one within 100 s. |
| A relay's restart, at 0.2% and 1% | 47, 78; 43, 97 | No lease ran out, and no job was stopped. |
| Uploads that fill the link | 49, 72 | No lease ran out. |
| A returning store | 40, 49 | It caught up, and another store's stop then held up no submission. |

### What is left

- **21191, known issue 5711.** Two minutes after the last fault, two pilots took their first jobs 8 to 26 s late, so 6 of 48 ran in a fourth wave. One had been slow and the other paused, five minutes before.
  That looks like [what remains of 5092](bugs/5092-sound-machine-taken-for-slow.md), but the history does not have the learned speeds, and three more runs passed. Logging those at a late task is the next step.
- **5401,** the survey after a store's crash, now has a test and no fix. The only design that covers a crash has [many ways to lose a copy unseen](store-repair.md#a-restart-asks-nothing), and the survey costs only time.
- **2404,** [a grid that is short of cores](overload.md), was not measured again. That needs cores of its own, and the machine had none.
