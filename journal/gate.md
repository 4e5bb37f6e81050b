# A member that returns with an old or empty disk

The code and the manual call this mechanism recovery (`replica/core/recovery.go`).

## The problem

Raft assumes that a member never forgets a vote or an acknowledgement. We promise that a disk may be rolled back to an old image,
and an old image looks like any restart. The smallest failure: an entry is on two of three members, one of them returns without
it, the other is down, and the two that lack it elect each other. `TestEntryOnTwoOfThreeSurvivesAnOldDisk` plays that with the gate
off, and an acknowledged task vanishes.

## Options

The starting sketch was: at each start, wait for a majority of the others to report term and last entry; take the highest term with
the vote spent; do not vote until as fresh as the best report.

| Option | Verdict |
|---|---|
| Reports from a majority | Unsafe with five members, on paper. D is a candidate in term 8 and holds our forgotten vote. A, B and C report term 7, so we pass. A then votes for D, and we vote for B, with C: two leaders in term 8. Pre-vote does not help, since granting one records nothing. Not built. |
| A majority, and every message carries each member's incarnation, so that stale votes and acknowledgements are discarded | Sound as far as we could see, but etcd's Raft cannot drop one vote or one follower's progress from outside, and the incarnations must themselves survive rollbacks. Not built. |
| Every start joins under a new id | Needs no new argument, since the old id is a member that crashed. Cannot recover from a full stop, and every restart shrinks the quorum for a while. Not built alone. |
| **Reports from everybody; failing that, a new id** | With three members it is the same as a majority. With five and one down, the other three can replace the restarted one, which is the path that empty disks need anyway. |

## What the sketch lacked

Found by argument, before the simulation ran:

- **One round of reports is not enough.** A leader can commit with our forgotten acknowledgement after its followers have reported,
  crash before its own write, and report from its next life. A round counts only if nobody restarted since the one before.
- **The floor can be out of reach.** A leader reports entries that it has not written, and dies. Later rounds may lower it.
- **A learner must not hold the freshest log**, or it sets a floor that no voter reaches. Entries go to learners after the leader's own write.
- **"A commit past the log proves loss" misses a case.** An old disk can be long enough and hold other entries, and Raft would
  commit them unchecked. Heartbeats now carry the index and term of the last acknowledged entry. The leader cannot be made to
  forget one follower, so the follower raises the term; a rollback costs an election.

Found by the simulation:

- 3 of the first 1,500 seeds (576, 1261, 1346) ended with all the data and no quorum. A member with a good disk had missed one
  report, asked for a new id, and was still a learner when other disks were lost. Our guess had been that replacing a member is
  always harmless. Now, if exactly half the voters are intact and everybody has reported, a member takes the id that its name holds,
  as the oldest possible disk.
- A leader that could send but not hear was still in office, or not yet replaced, after 2.5 s in 10 of 10 seeds: Raft's quorum
  check takes up to two timeouts, and only then do the followers start theirs. The leader now checks at every tick, and followers
  take a pre-vote from their own leader as its resignation.

Found by reading the assembly: an emptied matchmaker needs a certificate to answer a report, certificates came from the leader,
and after a full stop the leader needs that report. Any member now renews the credentials of a matchmaker that is exactly as recorded.

## A member that acknowledged its own removal

Adding stalls to the faults drew every seed anew, and seed 12358 applied two different entries at one index. The released code has the same flaw. A member with a good disk had missed a report and asked
for a new id. Its gate then opened, and it acknowledged its own removal, which the third member lacked. The gate asks only members, so one rolled-back disk then lost the removal and
the commands before it. `TestARemovalLeavesEveryEntryOnAQuorumOfThoseThatStay` scripts that with an acknowledged task.

| Option | Verdict |
|---|---|
| Raise the floor to the newest known change of membership | Safe, but only the removed member reaches it, and it cannot lead. Not built. |
| A member that has asked for a new id never uses its old one | It could not help to elect the leader that would admit it, and an operator's removal has the same flaw. Not built. |
| **With an odd number of voters, a member does not acknowledge its own removal** | Chosen. The others must then be a quorum of the new group, which they would need to be a moment later anyway. |

The first version missed that the member may be elected, and count itself. It also left no quorum when the third disk was emptied at that moment, so an empty disk now takes its
old seat after 3 s if a change is pending and a bare majority is intact. The second version abstained only until the removal was committed, but Raft goes by the old
membership until the leader has applied it. The scripted tests have all four cases.

A member of the old release is not protected. With each start drawn at random from the two versions, 1 of 2,000 seeds failed: an old member was elected and committed its own removal.

## A learner that alone held its promotion

Seeds 16355 and 18443 ended with all the data and no leader, which the released code can too. A promotion had reached only the learner when the leader's disk was lost. The gate counts the
log of a learner that may have been promoted, so it set a floor that no voter could reach. Such a log now counts only if some voter holds a pending change too: a committed one is on a quorum of them, and so outlives the disks that may be lost.

## Does the simulation notice?

With the gate off, 7 of the first 60 seeds failed, 6 of them with a history that is not linearizable. Our first count was 59 of 60, which
was a nil map in the switch that turns the gate off; the test now demands a wrong answer, not just a failure.

Then one rule at a time was removed, and seeds 1 to 300 run:

| Removed | Seeds that fail |
|---|---|
| The check of heartbeats against the log | 144, all with Raft's `tocommit out of range` panic |
| The floor on votes | 14 |
| The read barrier | 1 |
| Taking the highest reported term | 0 |
| The second, steady round | 0 |

Random faults are poor at keeping a deposed leader alive, so `TestOldDiskDoesNotReviveADeposedLeader` scripts that, and fails without
either the barrier or the term. The steady round rests on the argument above alone: no test reaches its race.

etcd's Raft draws election timeouts from `crypto/rand`, so a seed could not replay. Followers are never ticked; the core keeps the
timer and calls `Campaign`. That also let a broken connection start an election at once.

## Is the wait for everybody needed?

With a bare majority of which one has restarted, there is no leader until the others return. That cannot be removed. Of five, let A and B
be up, C restarted, and D and E silent. An entry may have been on C, D and E, with C's disk put back since. A, B and C see exactly what they would
see had it never existed, so any rule that elects in one case elects in the other. After a full stop the same holds for one silent member and one site's two disks.

Only a witness outside the disk could tell a plain restart from a rollback, such as a counter in shared memory. It would help after a kill but
not after a power cut, and would put state outside `--dir`. Not built.

## The exact rules in release 0.7

### Recovery at each start

A disk restored from an old image has forgotten votes and acknowledgements, and cannot be told from any other. Voting at once
would let a member that lacks an acknowledged entry be elected. So every start takes no part until one of these has happened:

1. **Every other member has reported** its term and last entry, twice without restarting. The member takes the highest term with
   its vote spent. Until its log is as fresh as the best reported, it does not campaign and votes only for candidates that are.
   This is the usual case, and takes two round trips.
2. **The others have replaced it**, which they can if they are a majority without it. It gets a new id, catches up as a learner
   and is promoted. An empty disk goes this way, and so does any disk after a second without some member's report.
3. **The silent members are demoted, and the others have reported** and have not restarted themselves.
4. **An operator has declared the silent member lost.**

Only members are asked, so a quorum of those that stay must hold every entry. Where its copy could be the deciding one, a member
acknowledges nothing from its own removal on.

Heartbeats name the last entry that the leader believes a follower has. A follower that lacks it forces an election, which
makes the leader forget.

The price: with three members, one down and one restarted means no leader until the third is back. After a full stop, any group
waits for all its members. No rule can do better: an entry may be on the restarted members, before their disks were put back, and on the silent one alone.

### One history

A disk from when the group had one or two members does not know whom to ask. So tokens and servers are witnesses too. Each token
names the point in the log at which it was issued. Each store, cache, relay and origin keeps the newest point that a leader has shown it, in
the file `history`, and names it in every call. A leader whose past lacks that point refuses the call, so no store obeys its tombstones.

| A leader | Stops when |
|---|---|
| Of one or two | Any matchmaker knows a later membership, any server has seen what it lacks, or its own `--join` token or a caller's was issued at a point that it lacks. After a restart it keeps users waiting for a second, so that the others are heard first. |
| Of three or more | Most servers have seen what it lacks, as when every disk has been put back. Fewer are refused, and their logs say what to do. |

A leader that has run among three counts as one of three until it restarts, also while a member is replaced. After a removal, one server
that has followed a restore is only refused.

A leader that stops marks its disk, and takes no part even after a restart. When it meets the present members it copies their state. If there are none,
restore any backup, such as one made from its folder.

Such a disk that is cut off from every matchmaker and server has no store to take its entries, so it tells users nothing. After each start, a leader of one or two
also needs all the stores but one to confirm that they have seen no other history.

### One process for each member

A member takes part from one address only. A folder that is started at another asks the leader for a new id, and keeps its state. If no leader has
given it one after 3 s, as when most members move at once, each of the others stops listening to the old address, and it keeps its id.
At an address that the others cannot reach it asks for neither.

| The old folder | Effect |
|---|---|
| Is still running | The copy waits, and takes over when the old one stops. |
| Starts again after the move | It neither votes nor reports, and exits once it reaches the new one. If the new one has been silent for 10 s, the leader gives the old folder a new id, which undoes the move. |
