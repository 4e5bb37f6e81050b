# Moving copies off nearly full stores

## The problem

`TestFullStoresRaiseAnAlertAndCostNoTries` fills three stores of 10 MB, removes a task, lets a second finish, and wants the check to pass. It failed once in 30 to 150 runs on a busy machine, and once in 72 here.
The stores ended with 23, 23 and 4 of the 50 copies. The alarm was true: an upload needs room on two stores, so the third's was of no use, and stayed so until somebody removed more.
An operator meets the same state by following the alert's advice, and adding one store to full ones.

## The cause

The first guess was that chance had put most of the first task on one store. That was wrong: names decide, and the first task lay 19, 16 and 15 in the runs that were looked at.
The skew arises after the removal. A store that has refused an upload for lack of room is tried last for four times a client's patience, by pilots and by its peers, and nothing tells them that it has room again.
The held outputs all arrive within that time, and go to the two stores that had refused nothing, or refused earlier.

| Copies of the second task on the first store, when it ended | Runs | Least | Runs with 10 or fewer |
|---|---|---|---|
| As it is | 90 | 5 | 17 |
| With full stores never tried last | 45 | 11 | 0 |

## Options

| Option | Result |
|---|---|
| Never try a full store last | It removed the skew, above. But each upload would first ask a store that may be full for days. Nor does it help with a new store, or one that was away. |
| Pass the check if any one store has room | Not tried: no upload would fit, and the check would say that all is well. |
| Move copies | **Chosen.** It mends the state, however it came about. |

A store over 90% sends copies to stores of its region, and then drops its own by the [protocol for surplus copies](surplus-copies.md). So there is no new way to delete, and no new format.
It goes down to 85%, and fills no other past 85%, so a copy does not come straight back. Staying in the region keeps moves off the links, and keeps true the regions that the commit recorded.

With it all 90 runs passed. One reached 5, 23 and 23, and was at 8, 21 and 21 a second later. `TestOneEmptyStoreRelievesTwoFullOnes` makes the state on purpose.

The first version had both full stores choose the same objects, since both go through them by name. Neither then vouched for the other, and both waited a lease. A larger trial showed it: from 186, 186 and 0 copies, the check passed after 65 s (one run).
Now an object's name gives it to one of its full holders, and that takes 3 to 4 s (three runs). In three more runs a store was killed and restarted eight times, at most 1.5 s apart, as the moves began. Every output was then right with one store down.
A store whose pass has failed still waits a lease for the next.

## Costs

- A moved byte is sent once, and read through on each store that keeps it. Moves are not paced, like repair. They were not timed on large stores.
- Which copies move depends on their names alone, so some will be of outputs that are about to be removed.
- Whoever asks the stores one by one could miss an object if both its copies moved meanwhile. That needs four stores, and was not seen.

## An independent check

An independent model tester held moves to these promises. A committed output stays, whole and unchanged, until its owner removes it. It outlives any one disk or site, lost or rolled back.
A read never gives wrong bytes. When `tess grid --check` passes, every output has its copies, at two sites.

**One was broken.** While the only other site is full, an output lands on two central stores of one site. Only the store that took the upload notes that it lacks a second site.
If that store then moved its copy to a third at the same site, the note went with the copy. Nothing made up for it until the next survey, which needs a store to restart, join or leave.
This was found by reading. On a running grid, 3 of 80 outputs then stayed at one site after the other had room again, and the check passed.

A store that is asked to vouch for a copy now counts that object's copies too, which costs one more round of questions for each batch. The same trial then left none of 80 (one run each).
Refusing such moves was not tried: it would leave the store full, and would not cover the dropping of ordinary surplus copies. `TestAMovedObjectStillGetsItsSecondSite` failed in four of four runs without the fix.

**Faults found nothing more.** Three grids ran before the fix, and three after it with four times as much stored: five stores at three sites, five at two sites with three copies, and four regional stores with two central ones.
Six users wrote, fetched and removed outputs of 3 to 600 kB throughout. In each round two stores were restarted with sizes that made them 92 to 99% full. As soon as a new copy appeared, or after 8 s, a holder was killed, paused or cut off, or the leader was killed.
In most rounds a holder also lost its disk, or got back the one from before the moves. Copies were counted from the bytes on the disks, with all stores stopped: just before each fault, and when the check next passed. The count noticed a planted loss.

| | Before | After |
|---|---|---|
| Rounds, and those in which a new copy appeared | 24, 12 | 30, 30 |
| Stores killed, paused, cut off | 6, 6, 6 | 8, 7, 8 |
| Leaders killed | 6 | 7 |
| Disks emptied, rolled back | 9, 10 | 12, 13 |
| Tasks removed | 517 | 650 |
| Copies seen to leave a store, as moved or surplus | 157 | 1,565 |
| Outputs compared byte for byte | 5,238 | 8,182 |
| Reads at the end, with each site's stores down in turn | 2,050 | 7,406 |
| Outputs wrong, lost, short of copies or at one site | 0 | 0 |

The only calls of users that failed were 25 fetches of tasks whose removal had begun. Power cuts, draining, stores with several disks and large objects were not tried during moves.
