# The stores answer for silent matchmakers

## The problem

After a full stop, four of five matchmakers elected no leader (118). [Demotion](demotion.md) let a bare majority restart singly, but not two at once, and itself kept three of five from electing (2501).
An independent model tester's walk through the loss of a site needed `quorum lost` twice.

[We had shown](bugs/118-four-of-five.md) that no fix is possible: four members hold the same bits whether or not the fifth has an entry that two of them have forgotten, and so do the stores if that entry never reached them.
The argument is right, and the conclusion was wrong. Such an entry was never confirmed, so nothing promises to keep it. What has to be kept is that a member which has it does no harm when it returns.

## Options

| Option | Verdict |
|---|---|
| Commit an entry only once the stores have it | Raft's invariant would hold whole, but no store could join while the stores are down. Forgotten votes would remain. Not built. |
| Restore in place: the freshest member founds a new group | It reuses a tested path. But every member and store would copy the whole state, and sound disks would be discarded. Not built. |
| Declare the silent ones lost when the stores agree | It is the row "no new era" below: members apply different entries, in silence. |
| **The same, in a new era of terms, and check each returning member** | Chosen. With sound disks nothing is copied. |

`internal/control/replica/core/testimony.go` has the argument. Four things were not in the first sketch:

- **The stores must have only committed entries.** Otherwise a power cut under load leaves them one that only the dead leader had, and sound disks look old.
- **An empty disk cannot ask the stores,** since it lacks the authority's key. Demotion had covered that case. So the others ask for it, and a testimony counts only for the lives that had asked before the stores were.
- **Eras go by the clock.** With a plain count, an era that only the silent members remember could outrank the next. A wrong clock can bring that back, but the stores then refuse that leader, so it costs a restore and no answer.
- **A member that has diverged must keep its id.** At first it set its folder aside and rejoined as an empty disk, on the word of a leader whose log the stores had taken.
  Seed 70115 with lost sites ended with a leader that needed two such members for its quorum, and so could confirm nothing. The member now forgets its state in memory, and takes a snapshot. That is also less code.

A returning member could also teach the others a change of membership that they had gone on without, and so remove one of them. They now ignore changes from an era that they have left.

Demotion is deleted, with its hearsay: 200 lines and 13 scripted tests. A demotion that release 0.8 has logged is ended by the first new leader, and is not heeded until then. That is unsafe only if a disk is put back during an upgrade that began with two of five silent.

## What the simulation says

It has a model of the stores, and clients' answers wait for it. A leader that lacks a confirmed entry fails the seed, as does a majority with sound disks that has no leader 15 s after a full stop.

The fresh seeds 90,001 to 90,600 pass in each of three simulations, after the last change:

| Faults | Old disks | Empty disks | Eras that had a leader | Members that had diverged |
|---|---|---|---|---|
| Full stops under load | 2,195 | 0 | 2,937 | 18 |
| Lost sites | 5,973 | 1,675 | 2,591 | 1 |
| All the older kinds, and outages of the stores | 5,098 | 1,772 | 994 | 7 |

Before that change, one rule at a time was removed:

| Removed | Of seeds 1001 to 1100 with full stops | A scripted test fails |
|---|---|---|
| The stores' furthest entry | 14 lose a confirmed entry | Yes |
| The new era | 17 apply different entries | Yes |
| The check of a returning member | 0 | Yes |
| Ignoring an earlier era's membership | 0 | Yes |

The model's stores are one sound register. Which stores must answer, and the claims of an era's first leader, have unit tests and a test on processes, but no seeds.

## Result and cost

The tester's walk, with five matchmakers and a lease of 6 s, on a machine whose load was about 170. The times are until the next job commits, and jobs take 6 s.

| Event | Release 0.8.0, as the tester measured it | Now |
|---|---|---|
| A site is lost, and the other three restart singly | Under 4 s each | 5.6, 8.9 and 10.6 s |
| Two of those restart together | No commit until an operator acts | 4.3 s |
| A restore at a new address | No server finds it | 5.7 s |

- A restart beside a bare majority now waits for the leader to step down, then 1.5 s, and up to 2 s for a silent store. Demotion took 1 s. It also needs the stores.
- If stores at two sites are silent or have lost their copy, the majority waits as before. A grid with many regional stores will meet that, and `quorum lost` remains for it.
- A leader that was paused with a committed entry may get it to the stores between the testimony and the new leader's claim. If two disks were also put back, the stores refuse the new leader, and it takes a restore. No seed came to that.

The restored leader finds its servers by calling those that do not report, with its address signed by the authority. The stores could have passed the address on, but caches and relays do not call stores.
