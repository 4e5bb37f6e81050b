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

One gap is known from reading Pebble's source. It takes a damaged record in its manifest for a torn tail, and may open an older set of tables
under a newer write-ahead log. The missing log entries then give it away, unless the damaged record is that of a snapshot just installed.
