# 5320: pieces redo steps that were finished behind a cut

## The problem

A region is cut off, and one of its relays starts a stocked job whole. Meanwhile the leader starts it too, and cuts it into pieces. When the region returns, only the piece that begins at step 0 can load the other side's saves, since saves are filed by a piece's first step.
The other pieces run their steps again. In one replay that was 28 steps of one job. The check of P6 compared only the attempts of one piece, and saw nothing.

P6 bounds what a reclaim costs each piece, and that still holds here: no attempt is reclaimed, and each piece goes on from its own last save. What did not hold is the manual's further sentence, that after a cut a job goes on from the furthest save. It now has this exception.

## The check

`judgeOtherPieces` adds up the steps that an attempt finished behind a cut, and that another piece first began over five leases after it. More than one save's worth gives a warning, and the figures `redone_by_pieces` and `redone_by_pieces_s`.
It finds them in a made-up history. The one real history that was still to be had, with 156 jobs cut and a cut of 135 s, has none. The history that showed the bug was not kept, so how often it happens is not known.

## Options

| Option | Verdict |
|---|---|
| Do not cut a job that a region which is away may be running ([patch](5320-keep-whole.patch)) | The real night went from 1.354 to 1.365 of its bound (+0.012 ± 0.013), and the heavy one from 1.260 to 1.274 (+0.014 ± 0.009), on seeds 1 to 12 paired. No row gained. Those jobs are released just because they would end the night, so they need pieces most. It also misses jobs that were cut before the leader noticed the silence. |
| Let the handout replace the pieces if it is further on | The log refuses that, and what a logged command does is frozen. It would drop the pieces' work instead. |
| Let any piece take its steps out of the first piece's save | The right end. It needs a capability across pieces, a save that can be cut at its front with its logs, and the rules of trust for reuse. Not built: a mistake there counts a step twice, where the bug costs only time. |

The bug stays open, with a test in the queue.
