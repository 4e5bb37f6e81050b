# Matchmakers on slow and rotten disks

Both faults were meant to cost only time, and both could stop a grid for good. Neither was in the simulation's repertoire: it slowed one
disk at a time, with some writes always quick, and trusted Pebble's checksums to make damage a crash.

## Slow

Found by accident, when another program saturated the disk that three matchmakers shared: terms went from 3 to 83, with no commit for
70 s at a stretch. Heartbeats were the first suspect, but need no disk. A vote does, at the candidate and again at the voter, and the
candidate tried again after 0.25 to 1.25 s. A leader whose write took 2 s also handed over to a follower as slow as itself.

| Option | Why, or why not |
|---|---|
| Double the timeout after each failed election | Syncs of 3 s need three or four failed rounds first, and an ordinary split vote gets slower. Not built. |
| Wait in proportion to one's own syncs | A quick candidate that needs a slow voter still gives up. Not built. |
| Members send how long their writes take; wait three times the quickest majority's | Kept. Nothing changes on quick disks, and one hung disk delays nothing. |

With syncs of 1 to 16 s, none of 24 simulated groups elected a leader before, and all do now. With five members the first vote can be
older than the timeout when the last arrives, so a new leader also gets one timeout before it must hear a majority.

## Rotten

A member with a flipped byte exited at every start until someone emptied it. Two such faults, far apart, and one plain crash then left no
leader. Our own scenarios hid this, because their generator follows each corruption with a wipe. The gate already makes an empty disk safe,
so a member now renames a damaged folder and rejoins. It does so only on Pebble's corruption errors: a full disk or a newer format
would empty every member in turn. Opening reads little of a table, so damage found while running leaves a mark for the next start.

## A gap in the middle

Pebble takes a damaged record in its manifest for a torn tail, and may open an older set of tables under the newest write-ahead log. We knew
that from its source, and guessed that missing log entries would nearly always give it away. They do not. Our own rule for a crash during a
snapshot's installation empties any log that does not reach the applied state, and so hides the evidence.

At `93736d9`, on real files: a member joins, commits ten more commands and stops, and one bit of its `MANIFEST` is flipped. It starts, passes the
gate, is handed the lead, and lacks the first of 111 acknowledged commands. The gate compares positions, and this disk's position was right.

A test then spoilt every file of 49 random databases. 98 cases opened in a state that the member had never been in. About 1,070 failed
with errors that Pebble does not call corruption (a table missing or of the wrong size), which left the member down for good. With the 50th database `Open` never returned.
Damage to the write-ahead log gave no wrong state: it is refused, or loses the newest writes, which is an old disk.

| Option | Why, or why not |
|---|---|
| Check the manifest's records ourselves | A cut at a record's end looks whole, and it means parsing Pebble's format. Not built. |
| A counter that batches add to, by Pebble's merge operator | The operator's name is stored, so released databases would not open. Not built. |
| A hash of the state, compared between members | Finds more, but only after the member may have answered. Not built. |
| Each batch sets a numbered key and deletes the one before | Kept. A gap leaves two. It costs two small keys a batch, and needs nothing of Pebble's but atomic batches. |

The link of the applied state lies in the range that a snapshot replaces, or a lost installation would leave no trace. In 8,736 spoilt disks, none now opens with a gap.

Any failure to open that the system did not cause now counts as damage. That is a risk of its own, since members could all discard their state
together, so a second test fails each call of an opening in turn. It found no wrong verdict, but three panics in goroutines of Pebble's.

## Starting again

A member whose disk filled or rotted while it ran used to exit. After a failed write Pebble cannot be closed, keeps its lock and may go on writing,
so reopening in the same process would need a fence around its files and leak its memory. The process now runs itself anew, which to the
disk and the gate is a crash. The signal that a parent asked for at its own death belongs to one thread and would have been lost by that, so it is set again.

## The exact rules in release 0.7

| Failure | Effect |
|---|---|
| The leader is stopped with `SIGTERM` | It hands over first. |
| The leader is killed | The others see its connections close and elect another, without waiting for a timeout. |
| The leader freezes, loses power, or can send or hear nothing | It is replaced after 1 to 1.5 s of silence. One that is only busy, and still answers the calls that members forward, gets 3 s more. |
| The whole network stalls | The leader keeps office if messages flow again within 2 s. It says when it hears no majority, and only followers that have had no gap themselves replace it for that. |
| The leader's disk hangs, in reads or writes | After 2 s it hands over to a member that has caught up and is at least three times as quick. A member whose reads hang fails `tess grid --check`. |
| The leader is too low on disk to take new work | It hands over to a member that has room. |
| The leader cannot reach two stores or more | After a lease it hands over to a member that reaches more. |
| The leader cannot reach an origin | Likewise, but not to a member that is short of stores or of disk. `tess grid --check` fails while an origin reports to the leader and does not answer it. |
| The leader's link is slow | It hands over once a majority has taken over 200 ms to echo 32 KiB, four times in a row, if half of the other members are four times as quick. `tess grid --check` names it until the link recovers. If the link was slow only under a leader's load, later leaders stay, for ten minutes at least. |
| The leader's link loses large packets | Twice a second a heartbeat and its reply are padded to 10 KiB, so the leader falls silent and is replaced. |
| A read fails | The matchmaker starts again. It sets its state aside, as below, only if a majority has theirs without it; otherwise it keeps trying. |
| Most disks are slow | Commits are as slow. Members tell each other how long their syncs take, and give an election three times that of the quickest majority. |
| Messages are slow | Members that campaign together stand back for the one with the best log, so votes seldom split. |
| A file is damaged, cut short or missing | That matchmaker starts again, renames `replica` to `replica.damaged-TIME`, logs an error and rejoins with an empty disk. Delete that folder once it votes. A grid's only matchmaker refuses to start instead. |
| A table rots unread | Each matchmaker reads all its tables when it starts, and again after a lease, or 100 times as long as that took. `tess grid --check` waits for the first reading. A grid's only matchmaker goes on, and fails the check. |
| Damage takes only the newest writes | The disk counts as old; see below. A grid's only matchmaker syncs each write's number to a second file, so it notices, and refuses to start. `tess admin backup FILE --dir` saves the rest. |
| The log's code panics | That matchmaker logs the stack, and starts again. |
| The `identity` file is damaged | It is made again from the `--join` token. A cache or origin that thereby joins another grid drops its copies. |
| A disk fails or fills | That matchmaker logs why, waits until there is room, and starts again. |
| One clock jumps | Entries, tokens and pilots' sessions carry the leader's time unless it is over 5 s from the median of the voters' clocks (of two in the middle, the nearer to applied time), and applied time goes back only when most clocks agree that it is over a minute ahead. What happened meanwhile keeps the wrong date. If most clocks jump ahead, jobs' waiting limits run out early. |
| A matchmaker returns with an old or empty disk | It does not vote until it has caught up; see below. |

A matchmaker starts again by running its own command anew, under the same process id, so it needs no supervisor for that. Its log says
why it gave up a leader, or its own office. Performance has the time until commits resume under load.

A caller keeps one connection to the leader, and gives it up after 1.8 s without an answer to a ping. If another member takes over 0.9 s to connect,
it dials the next as well, and uses the first that is ready. Matchmakers stay connected to each other, so an election needs no handshake.
Entries travel on a connection of their own, and a snapshot on several. Between distant members, `net.ipv4.tcp_wmem` bounds the log's rate.
