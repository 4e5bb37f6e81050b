# Demoting members that have long been silent

## The problem

An independent model tester lost the leader's site, with two matchmakers of five, and then restarted one survivor cleanly. In 6 of 6 runs there
was no leader until an operator ran `quorum lost`. [Recovery](gate.md) needs every member's report, or a quorum that can replace the restarted
member, and a bare quorum offers neither. Call the survivors A, B and C, and the silent members D and E. When A restarts, nobody can exclude
that it had formed a quorum with D and E, and has forgotten that.

So any cure must rule out that quorum beforehand, and must pay for it when only C, D and E are left.

## Options

| Option | Verdict |
|---|---|
| Make D and E learners, or remove them, and demand that an entry be at two sites | A quorum is then two disks, and we promise that two may be put back. `TestTwoOldDisksLoseNothingAfterADemotionAsTheyDoAfterARemoval` loses an acknowledged task that way. It would go on committing with a third member down, which the chosen design does not. |
| The same, with the stores as witnesses, as for a group of two | Nothing would be lost, but two old disks would need an operator's restore. Not built. |
| Keep the quorum at three, and ignore D and E until all three have logged their return | Safe, and any restarts heal. But if C dies and D and E return, four running members elect nobody. Not built. |
| A member says goodbye at `SIGTERM` | Free, but of no use after a crash. Not built. |
| **Keep the quorum at three, and let each include two of A, B and C** | Chosen. Each entry stays on three disks, and so at two sites, without the log knowing about sites. |

That is Raft's joint quorum. etcd's Raft can leave a joint configuration only for its smaller half, and applies a configuration too late for our argument, so
the rule is two filters around Raft: one on the votes that are counted, and one on the entries that are sent. `replica/core/demotion.go` has the argument.

## What the simulation found

`TestSeedsWithLostSites` keeps two members away, while the others crash, lose disks and stray to those two. No seed gave a wrong answer. Three ended with all the data and no leader:

| Seed | Cause | Change |
|---|---|---|
| 16 | Two that stayed were emptied. The other three were a majority, so the empty disks waited for a leader that the demotion forbade. | Under a demotion, an empty disk takes its old seat. |
| 807 | Two that stayed gave D an entry, and both lost it. Only D could win, and it never campaigned. We had thought that an entry on two that stay is always enough. | A member that recovers the usual way renounces the demotion. Two such votes may elect a demoted member. |
| 2594 | One of the two that had to hold each entry was abstaining from its own removal. | The demotion ends before any other change. |

After those changes, the fresh seeds 3001 to 5000 passed, with 2,499 demotions, 17,224 old disks and 4,867 empty ones. So did the same seeds of the two older simulations.

Then one rule at a time was removed. Each of these fails a scripted test, and none failed the first 24 seeds: withholding entries, counting one demoted vote, not vouching while behind,
not vouching with a change pending, no vouching for a member that has moved, and electing a demoted member. That only members who have renounced may elect one rests on the argument alone: no test reaches its race.

## Silent to the leader is not silent

The first version demoted whoever the leader did not hear. An independent model tester cut the link between the leader's site and one other, and killed the leader's site 16 s later.
The three that were left had talked all along, yet elected nobody in 45 s. Without demotion they elected at once. So one failing site could need an operator.

A probe now says whom its sender hears, and each member tells the leader who probes it and hears it (`core/hearsay.go`). Such a voter is not demoted, or is taken back.
That changes only when a demotion is proposed, so the argument is the same. A member that sends and hears nothing is still demoted. The price is that a restart at the leader's site waits for that link, as it did before.
Seeds 7001 to 7400 of `TestSeeds` and `TestSeedsWithLostSites` pass, with 495 demotions.

## Result and cost

On real processes under load, the tester's script now sees commits pause for 1.0 s at the restart, with no operator, in 3 runs of 3. Removing the lost members by hand had given 0.9 s.

- While two are away, commits stop for as long as a third is down, as they did before.
- Two survivors that restart at the same time still wait for an operator. `TestTwoOldDisksDoNotReviveADemotion` shows why they must.
- If two survivors are lost before D and E return, the three that then run need `quorum lost`. Before, they went on if none of them had restarted.

## Membership in release 0.7

Nobody is demoted while a member runs release 0.6.

A matchmaker started with a token of a new name is added; one with the name of a member that is not running replaces it.
`tess admin node remove NAME` is refused if too few would be left working. A removed matchmaker exits, and comes back only with
an empty folder and a new token. Servers and pilots learn new addresses by themselves; `client.yaml` needs one that still
answers, and `tess admin config` prints the current list. An emptied matchmaker learns them from the members that call it.

Release 0.9 has deleted demotion, since [the stores answer for silent members](testimony.md).
