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
