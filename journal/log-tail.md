# The stores keep the log's tail

## The problem

A restore began from a backup and forgot what followed. Four known bugs were that one fact: a job committed twice (112), versions were given twice (2041, 2187), and a disk from before
the others joined took tasks that were then lost (102). Three rounds of clock arithmetic had each mended the last one's case (111, 1941, 2041, 2187). No arithmetic can bring back a commit,
so the verdict itself has to be somewhere else before it is shown.

## The design

Stores follow the log without voting. The leader sends each entry to three, and no answer leaves until two have all that it can reflect. Its state goes there too, whenever the entries
pass twice its size. A restore takes the furthest log of all the stores, as an election would. It is then a change of leader, so nothing jumps and running jobs run on.

| Question | Options | Chosen, and why |
|---|---|---|
| Where to wait | Before applying an entry; in each handler; before an answer's first byte | The last. Holding back the apply would also stop stores from joining, so a grid that had lost them could never get others, and a new leader has applied entries as a follower anyway. One wrapper holds every call but a short list, so a new call is safe by default. |
| Pilots | Tell them at once, and jump attempts and ids by an epoch; hold their news too | Hold it. Jumping needs a bound on what was not kept, and ends every running attempt. We first meant to hold only bindings, but a pilot that has been told to forget an attempt would be given it again. The pull itself succeeds, so leases outlive the stores' outage. |
| What bounds the tail | A backup cuts it; the grid sends its own state | Its own state. Otherwise the tail grows when backups stop, and only the newest backup is of use. A backup is now only the key and a list of addresses, so one from release 0.4 does as well as any. |
| When to send an entry | With Raft's own messages; after the commit | With them. An entry that is never committed may then be replayed, which its proposer was told could happen. A group of one or two sends after the commit: its disks may all be put back, and its next leader could not tell a told entry from an abandoned one. |
| When to fence | In `restore`; when the restored group first leads | Then, by compare-and-swap on what `restore` saw. A drill beside a live grid is harmless, and a folder that the grid has overtaken says so. Nothing is sent until all stores are claimed, or a half-claimed group's state would outrank a further log. |
| Telling two histories of one group apart | Terms and indexes; a digest of an entry; a list of leaders' runs in the state | The runs. An old disk that restarts a few times has the same terms, empty entries have the same digest, and a log gets compacted. |
| Who calls | Stores call the restored matchmaker; `restore` calls the stores | `restore`. Stores do not know a new address, and a command that names the silent store is easier than a server that waits. It shows a signature of the authority, since its keys may all be retired. So a stolen backup can now read later keys; it could already pose as any server. |
| How many a restore hears | A majority; all but one; all, unless named lost | All. One that is merely down and one whose disk is old may be the two that had an entry. |

## A wrong choice: one store when the others are silent

The first version went on with one store after 2 s without a second, so that outputs could be read while two of three stores were down. The argument was that a restore hears every store.
The simulation showed the flaw twice, and we put it down to its fault budget, and excused it there. An independent model tester then showed it on processes in 15 s: two stores down, a task confirmed,
the third's disk put back. The restore said that nothing was lost, and gave the task's id to another user. Stores that are down must cost only time, so two are now always needed.

That also has a gain: a restore without one lost store is whole, and needs no clock.

## Reads with one store up

At first, users could not even read once anything had been logged that only one store had. A quiet grid logged the sites' lent hours once a lease, and that failed a test of draining whenever it ran across the tick.

| Option | Verdict |
|---|---|
| Log nothing while the stores could not keep it | Done for lent hours. It cannot be whole: an entry may be under way when the store dies, and an admin must log to bring stores in. |
| Keep a snapshot of every applied batch until the stores have a later one | Their number grows for as long as the outage lasts. |
| Take a snapshot whenever an answer waits for the stores, and keep the newest that was let out | Chosen. It is taken after the answer was read, and before the index that is waited for. So it has all that anybody was told, and nothing that the stores lack. |

`Status`, `ListTasks`, `Jobs`, `Show` and `Whereabouts` are answered from it, after the usual proof of leadership. Progress is then counted by jobs, since finer figures come from the live state.
A wait for a task that has not ended still fails with the cause. So does every call if a store knows of a restored group, which may have told more.

**A new leader has no such snapshot**, and [builds one](bugs/2392-new-leader-refuses-reads.md) from a store's log.
`TestWithOneStoreUpUsersReadWhatWasToldAndNoMore` fails without the snapshot, and also if the live state is read in its place.

## What else went wrong

- **The log filled the stores**, found by the same tester. Room was kept free of outputs, but nothing stopped the queue from growing into it, and then no `rm` could be confirmed. Stores now say when they are short, and new work is refused.
- **Entries were added to a damaged segment** and acknowledged, though nothing after the damage can be read. A test with random damage found it in 6 of 20 seeds.
- **`grid --check` failed with no store**, which stopped the operator's guide at its second step. Having none is no problem to the check; a submission says why it waits.
- A backup from an old disk can be further than the stores and lack what they have. The simulation found three ways in which one was preferred (seeds 10913, 5796 and 7321, as they were drawn then).
- An early disk that had only asked the stores could split them with the real group (2 of 40,000 seeds). It must now claim them before it sends anything.

## Does the simulation notice?

Seeds 1 to 50,000 passed, before stores could be short of room. Then one rule at a time was removed, and seeds 1 to 600 run:

| Removed | Seeds that fail |
|---|---|
| The store's sync | 600 |
| The check that the grid has not overtaken a restore | 175 |
| An epoch above the stores' | 148, in which the restored group never serves |
| Judging a store's committed point | 110 |
| The second store | 47 |
| The store's refusal of earlier leaders | 22 |
| A small group's wait for the commit | 4 |
| The comparison in a claim | 3 |
| Leaders' runs | 2 |
| The doubt of a backup that is further | 1 |
| Claiming all stores before sending | 0 reported; a scripted test holds it |
| A small group's need of all stores but one | 0; a scripted test holds it |

Its stores are the same throughout a run. If two new stores take over while all the old ones are down, and then only the old ones are there for a restore, it cannot know of the new ones.

## What stays

The clock arithmetic, the recall of bans and the reprieve of keys remain, for a history that release 0.6 wrote, for the loss of two stores' copies, and for `--backup-only`. We had hoped to delete them. Setting
counters by the epoch alone fails just there, since no store then knows the last epoch. So two such restores in a row can still give a version twice.

## Cost

`taskset -c 0-15 tessbench jobs --jobs 10000 --repeats 1` on an idle machine of 32 cores, the commits before and after in turn, three runs of each. One store was then still enough after 2 s, which no run met.

| | Before | After |
|---|---|---|
| Trivial jobs a second | 1,256 (1,061 to 1,311) | 1,354 (1,155 to 1,370) |
| From `tess submit` to the program's start | 55 ms (54 to 59) | 56 ms (52 to 60) |
| Matchmakers' CPU for a job | 1.63 ms (1.55 to 1.77) | 1.56 ms (1.53 to 1.83) |
| Stores' CPU for a job | 1.39 ms (1.35 to 1.47) | 1.43 ms (1.40 to 1.65) |

No difference is outside the ranges.

`tessbench control --pilots 3000 --queued 60000 --users 200 --regions 2 --relays 1 --connections 64 --duration 4s --rate 1000 --outages kill`, four runs of three builds in turn, on a machine
whose load was about 100 on 32 cores. The first build has the tail switched off, and the last sends entries only after their commit.

| | Without | Sent with Raft's round | Sent after it |
|---|---|---|---|
| Commits a second | 12,300 (9,300 to 16,000) | 14,200 (10,900 to 23,400) | 18,100 (12,200 to 18,900) |
| Submitting 100,000 jobs | 115 ms (105 to 145) | 120 ms (66 to 143) | 110 ms (107 to 128) |
| Median from a free slot to its next job | 7.6 ms (5.7 to 11.3) | 8.2 ms (4.0 to 13.9) | 8.5 ms (5.6 to 11.2) |
| From killing the leader to a commit | 0.30 s (0.21 to 0.57) | 0.27 s (0.23 to 0.30) | 0.25 s (0.19 to 0.25) |

The noise is larger than any effect, so this rules out only a large cost. It shows no gain from sending early, which should be one round trip and one sync; distant stores were not measured, nor a state of gigabytes.

## The exact rules in release 0.7

### The log's copy on the stores

The leader sends each entry to three stores, central ones at different sites if there are that many, at the same moment as to the other members. No answer leaves it until two stores have
synced every entry that the answer can reflect, so one store that is slow or dead costs nothing. That holds for reads too, and for what pilots, caches, origins and stores are told.
If one of the three stops answering, another store takes its place. A grid with a single store needs only that one.

Each of them keeps one copy of the state and the entries since, in its folder `tail`. The leader sends a new state when the entries pass twice its size, or 4 MiB, so the folder
takes at most about five times the size of a backup, or 8 MiB. A store keeps that much of its disk free of outputs. If the queue outgrows that on
nearly all the stores, new work is refused with a time to retry, so that `tess rm` can still be confirmed.
A store reads the folder through from time to time, and is sent all of it again if it is damaged.
The copy is sealed with the authority's key, which only matchmakers and backups have.

| With fewer than two stores up | |
|---|---|
| Users' commands | Wait, and then exit 75 with the cause. One that was under way when the stores went may have taken effect, as when a leader dies. |
| Running jobs | Keep their leases and go on. None starts or commits. |
| Elections, `tess grid`, backups, and `tess admin` for tokens, servers and the layout | Work. What an admin changes meanwhile is on the matchmakers' disks alone until two stores are back. |
| If the stores are lost for good | Start two with empty folders, under the old names or new ones. The leader sends them its state, and goes on. |

So a new grid takes work once its first store has joined. An upgraded grid begins to wait for the copy when all its matchmakers and two of its stores run release 0.7, and those have it.

### A restore beside the old grid

| If | |
|---|---|
| The old grid went on after `restore` ran, as in a drill | The restored matchmaker says so, and tells nobody anything. `restore` itself changes nothing on the stores. |
| Old matchmakers still run, or a second restored one | The restored matchmaker waits until they are stopped, and `tess admin quorum` says so. A running grid does not take it in. |
| Old matchmakers return later | The stores refuse them, so they tell nobody anything. Start them with empty folders. |

### When the stores' copy is gone too

`restore` says which of two kinds it has made. It cannot vouch for the whole history if it does without two stores or more, if the backup is further than the stores,
or if the grid was still of release 0.6 or earlier. `--backup-only` asks for this kind, to go back to the backup on purpose. What came after the last entry that it has is then forgotten,
which is why backups should still be recent.

| After such a restore | |
|---|---|
| Tasks submitted since | Are unknown. Their outputs stay in the stores, which delete only on a logged tombstone. |
| Uploads that nothing had yet used | Are unknown too, and count against no quota. A request that names one is told to send it again. |
| Jobs that were waiting or running | Run again. What they committed since is kept, and not listed. |
| Task ids, attempt numbers, file ids, dataset versions | Jump ahead in proportion to the grid's age plus a year, by the restoring machine's clock, which must be right. That allows for 1,000 tasks, one attempt of a job and one version of a dataset in each second. Two such restores in a row can give a version's number twice if versions came faster, or a backup was taken with the clocks behind. |
| Outputs and sent files removed since | Stay gone, though their tasks are listed. Unfinished jobs of such a task run again, and fail if they need those files. |
| Revocations, bans and retired keys since | Come back from the first store, cache, relay or origin that reports with its folder. Others' calls wait 2 s for that. The tokens of the restored matchmakers stay good. A ban that you lift after the restore stays lifted. |
| A key rotation since | Locks out every token made with the new key, so give `--save FILE`. Servers keep their folders, and join again with their `--join` tokens, or new ones. |
| All its keys were retired since | The first server's report retires them again, and the leader makes a new key. Three kinds of token outlast them, until you next retire: that of `--save`, those issued since the restore, and each listed server's until it has the new key. |

### Limits

| | |
|---|---|
| One command | 8 MiB. Larger tasks and datasets are logged in parts. |
| Commands waiting for the log | 256 MiB; past that, callers are told to retry. |
| Log kept on disk | 64 to 128 MiB of applied entries, and up to 1 GiB on a leader while a follower catches up. |
| A store that lacks the log | Is sent the whole state, which begins again if its link passes nothing for about 5 s. After a restore, users wait until two stores have it. |
| A follower that is further behind | Is streamed the whole state, in constant memory. It needs disk for its old state and the new one. |
