# One rule for the log's copy

## The problem

A model reviewer sorted the bugs since release 0.7.0. Of 46 about the log's copy, restores and old disks, 24 were found while testing a fix, and at least 22 concerned three exceptions to
[the design](log-tail.md): a waiver of zones for one or two matchmakers, a new leader's reads with one store up, and restores that lacked a log. Two losses were still listed.
A restore could miss stores that had joined during a cut (3113), and `--backup-only` forgot what silent stores had without waiting for them (112).

The rule is now that nothing is confirmed until a majority and two stores have it. `internal/control/logtail/doc.go` has the invariant.

## New stores (3113)

The earlier fix asked caches, relays and origins whether they knew of newer stores. That is a sample: the cut that hides the stores can hide the witnesses too.

| Option | Verdict |
|---|---|
| Skip numbers at every restore | Ends running jobs, needs a clock, and forgets the tasks all the same. |
| Log only the three keepers, and change them as Raft changes members | It would also let a start do without every regional store. But two central stores that fail together would stop the grid though others are up. Not built. |
| Count a store when the old ones have the directory's entry, and keep that in the leader's memory | A new leader cannot know whether the last had got so far. Not built. |
| **Log a roster, once the old stores have the entry that names the new one** | Chosen. The roster's entry is the evidence, so any leader can act on it at once. |

A name is not enough for a seat. An empty folder may take a name at a new address while the old machine is only cut off, and a restore would then believe the old one. We first meant to give each folder an id.
That proved needless: only stores on the roster are ever sent the log, so a folder that has a copy has counted. A store counts at the roster's address, or anywhere with a copy. So all the stores may still move at once.

We also first took the reuse of a name for the operator's word that the old store is lost. A script that replaces machines would then have reopened the hole. It takes `tess admin quorum lost NAME`, or a removal.
What is left is a false declaration: if those stores' old folders run again, and a restore hears only them, it believes them (5093). No rule can end that: every disk that the restore reaches is as it would be if nothing had happened since.

The simulation now adds stores while the old ones are down, and its restores know only what the backup and the logs name. With a store enrolled at once, 18 of seeds 1 to 600 lose a confirmed entry.

Seeds 70,001 to 75,000 then failed six times, and showed that the invariant as we had written it was not enough.

- **In four, the log had moved on to the new stores.** One old store had lost its disk and was no longer sent the log, so when the other was lost too, no log that an early backup leads to named the new ones.
  Real stores get the directory when they report, and a restore reads it, which the model had left out. The model now gives it to a store that has lost data, and to no other, and in a grid that has grown counts that store as lost until then.
  The same seeds showed a real fault: the rewrite had dropped the refusal of a restore that finds no log at all. It is back.
- **In two, the last restore never served.** An earlier restored group, which had told nothing, had claimed stores that no log named. They refuse the new group, and say so. The model's operator now gives every store's address at that last restore, as the old model always did.

After that, those seeds and the fresh 80,001 to 85,000 pass.

## What went, and what that costs

| Deleted | Lines, about | Cost |
|---|---|---|
| The waiver of zones, and its inheritance at an election | 100 | One or two matchmakers whose centre is lost store by store stop, as they did when it was lost at once (4063). Each new leader of such a group hears the stores, as after a start. |
| Logged pauses, and building the last confirmed state again | 330 | With one store up, a new leader answers no reads (2392). The leader that was in office still does, since what it shows is confirmed. |
| Witnesses of a restore | 110 | New stores wait for the old ones, or for an operator. A restore no longer notices an unconfirmed change by an admin that only a cache knew of. It gains too: it vouches with only the stores running, and saves up to 3 s. |
| Going on with a single store | 2 | A grid of one store takes no task. It could commit no job before. |
| Waiting for stores of release 0.6 | 30 | None. |

With the roster and its essay, the source is about 420 lines shorter.

We kept one grouping for small groups: beside a centre of two zones, all regions count as one. Without it a silent region and a restart stop a grid of one matchmaker (3506), which is likelier than the loss of the whole centre.
No rule can end both, as [4063](bugs/4063-small-grid-refuses-regions-stores.md) shows. Sites are now zones for every group, so that the stores can [answer for a lost site](testimony.md).

An admin's commands still work while the stores are down, and say that they are unconfirmed. Holding them would make it impossible to add a store.

**4856** went by the rule too. Servers were shown the leader's newest point even when no store had it, and held it against the right disk later. They are now shown only confirmed points.

**112.** `--backup-only` now waits for every store that is not named lost. A plain restore also refuses if two logs are missing and one of those is of a store that answers with an empty or damaged copy.
If every disk that knew of something is gone, it is gone.

## Entries go to the stores after their commit

They used to go with Raft's round, except in small groups. Now a store never has an entry that a majority lacks, which is what lets the stores vouch for disks. That adds a round trip and a sync to each answer.

`tessbench control --pilots 1000 --queued 20000 --users 100 --regions 2 --relays 1 --connections 32 --duration 4s --rate 300`, with the builds before and after in turn.
The machine's load was 120 to 470 on 32 cores, so only the direction is sure.

| | Before | After |
|---|---|---|
| On disk: commits a second | 8,800, 4,000, 4,600 | 7,100, 7,600, 4,100 |
| On disk: median from a free slot to its next job | 6.1, 6.9, 5.9 ms | 7.7, 3,118, 7.9 ms |
| In memory: commits a second | 9,400, 8,500, 8,200 | 5,600, 7,400, 5,400 |
| In memory: that median | 3.6, 2.6, 3.2 ms | 3.2, 4.1, 4.6 ms |

So an answer takes 1 to 2 ms longer, and a fixed crowd that waits for each answer commits about a quarter less. A night needs about 70 commits a second.
One run stalled for 4 s. We take that for the shared disk, since it did not recur in memory, but did not show it. Distant stores were not measured.

## A restore that cannot know (5093)

A test put every store back to an old folder, restored, and added a file with the path and size of a forgotten one. Its job read the forgotten bytes, since caches know a file with no checksum by its number.

Every restore now moves files' numbers on by the grid's age, as one that lacks a log always did. Nobody sees those numbers, so running jobs go on. The step is the restore's own, and is in no log.
The restore also says that its claim rests on the stores' folders, and when its queue last changed, which an operator can hold against what users last did.

Tasks' numbers, versions and seeds are still given again. To skip those too would show after every sound restore, and ends running jobs. To ask caches for the newest point that they have seen is the sample that this entry deleted.
