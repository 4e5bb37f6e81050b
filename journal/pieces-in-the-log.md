# Pieces in the log

**Problem.** A job was 75 minutes in one slot, in a region that held all its files, and the night ended on such jobs. Steps had to
become the unit of scheduling while each still counted exactly once. This entry is about the record and the protocol. When to cut is the planner's.

## What names a piece

| Option | Cost |
|---|---|
| Attempt numbers counted over the whole job | The dispatcher must allot them, since several pieces are bound in one turn from one snapshot. `TESS_ATTEMPT` would run to 40 in a job that never failed. |
| A hidden task of sub-jobs, as a merge tree is | States, counts, holds and listings all need a second level, and a job's cut cannot change once its sub-jobs exist. |
| **First step plus a number of the piece's own** (kept) | One more field in every key. A sub-range inherits its parent's next number, so nothing is allotted. |

Pieces are never joined, so a (first step, number) pair is never used twice, and the old fence works unchanged.

## When a cut is logged

A separate command for each cut was the first design. Cutting every job at its files would then log a cut for each of up to a million jobs in the
planner's window, most of them hours before they run. Instead a bind names any run of waiting steps and splits the piece itself. A cut costs no
command and no round trip, and the planner may change its mind for free. Both of the designs that the planner compared ran on this one protocol.

## Taking steps from a running attempt

| Option | Trouble |
|---|---|
| Log the cut, then tell the pilot | It may have started the step, or finished it. Its part then covers steps that another piece has too, and the merge must drop outputs and cut logs. |
| **Ask, then log the pilot's answer** (kept) | One round trip. The answer is repeated in every request, so an election between the two loses nothing. If the pilot dies first, the piece is simply still whole. |

## One record or one for each piece

A record for each piece makes every operation cost the same. One record for the job makes it grow with the pieces, by about 150 bytes each, but
listing, removal, restore, the audit and the feed to a new leader all work on it as they did. One record was kept, with a limit of 256 pieces.

## Where parts go

| Option | Link crossings for a piece at home; away | A slot waits on a link |
|---|---|---|
| The stores, read back as inputs | 2; 2 | No |
| Left where they were made, fetched by the merge | 0; 1 | Yes, the merge's |
| **Pushed to the job's home** (kept) | 0; 1 | No: the push is made after the slot is freed |

These are counts, not measurements. The stores remain as the last resort, or a part too large for any cache would run again for ever.

## Tries

Counting tries over the job looked like the way to keep their meaning. It does not: three pieces that run out of memory together would
fail the job before its request had been doubled once. Each piece inherits the count and goes on by itself. The price is that a program
which fails at random now fails a job in many pieces less often than a whole one.

## Wrong guesses

- The first sketch cut a waiting piece anywhere. A lost attempt may have saved more steps than it reported, and the new piece
  would have run those again, against P6. Such a piece is now cut only once it runs again.
- Gating on the matchmakers' reported vocabulary is not enough by itself: an old member that is down reports nothing, and would
  ignore the new fields when it returned. A batch that cuts is therefore a command of its own kind, at which an old member stops.
