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
What is left is a false declaration: if those stores' old folders run again, and a restore hears only them, it believes them.

The simulation now adds stores while the old ones are down, and its restores know only what the backup and the logs name. With a store enrolled at once, 22 of seeds 1 to 600 lose a confirmed entry.

## What went, and what that costs

| Deleted | Lines | Cost |
|---|---|---|
| The waiver of zones, and its inheritance at an election | 102 | One or two matchmakers whose centre is lost store by store stop, as they did when it was lost at once (4063). Each new leader of such a group hears the stores, as after a start. |
| Logged pauses, and building the last confirmed state again | 340 | With one store up, a new leader answers no reads (2392). The leader that was in office still does, since what it shows is confirmed. |
| Witnesses of a restore | 110 | New stores wait for the old ones, or for an operator. A restore no longer notices an unconfirmed change by an admin that only a cache knew of. It gains too: it vouches with only the stores running, and saves up to 3 s. |
| Going on with a single store | 2 | A grid of one store takes no task. It could commit no job before. |
| Waiting for stores of release 0.6 | 30 | None. |

We kept one grouping for small groups: beside a centre of two zones, all regions count as one. Without it a silent region and a restart stop a grid of one matchmaker (3506), which is likelier than the loss of the whole centre.
No rule can end both, as [4063](bugs/4063-small-grid-refuses-regions-stores.md) shows. Sites are now zones for every group, so that the stores can [answer for a lost site](testimony.md).

An admin's commands still work while the stores are down, and say that they are unconfirmed. Holding them would make it impossible to add a store.

**4856** went by the rule too. Servers were shown the leader's newest point even when no store had it, and held it against the right disk later. They are now shown only confirmed points.

**112.** `--backup-only` now waits for every store that is not named lost. A plain restore also refuses if two logs are missing and one of those is of a store that answers with an empty or damaged copy.
If every disk that knew of something is gone, it is gone.

## Entries go to the stores after their commit

They used to go with Raft's round, except in small groups. Now a store never has an entry that a majority lacks, which is what lets the stores vouch for disks. That adds a round trip and a sync to each answer.

COST
