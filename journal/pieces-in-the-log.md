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

## The exact rules in release 0.7

### What a user sees

| Command | For a job in pieces |
|---|---|
| `tess status`, `tess jobs` | It is running while any piece is. `attempts` is the most that any of its steps has had. |
| `tess show` | A row for each attempt of each piece, and one for the merge. |
| `tess why` | How many steps are done, run and wait; where the running pieces are; what the first waiting one lacks. |
| `tess logs` | What each running piece has printed. `--follow` prints the first piece as it runs, and the rest once they are merged. |
| `tess hold` | Stops the running pieces. Finished ones are kept for after the `release`. |
| `tess retry` | Runs all the steps of a failed job again. |

A piece starts with the tries that its job had left, and uses its own from then on. So a step that always fails still fails its job after three
tries, and ten pieces that all run out of memory at once cost one. `--time` limits a piece's run time plus that of the job's finished pieces.
Only the first piece pays for the start of a program that stays up. With a merge, `max_output` limits each step and the result, as in a whole job.

### In the log

| Event | The log |
|---|---|
| Some waiting steps are bound | Splits the piece that holds them, in the same command. Cuts that the scheduler only plans are never logged. |
| A running attempt gives up steps | Splits its piece, once its pilot has said that it will not start them. The leader asks first, and the answer is in each of the pilot's later requests. In a race only the oldest attempt can, which stops the others. |
| A piece ends | Records the hash of its **part**: its steps' outputs and logs. Only a live attempt of the piece can do that, and only for exactly the steps that the log has for it. Any that races it is stopped. |
| Every piece has a part | The **merge** waits, as one more piece with no steps. Only it can commit the job. |
| The merge cannot find some parts | Those pieces wait again, at no cost in tries. Their new parts go to the stores. |

An attempt is named by task, job, first step and number, and each piece counts its own numbers. A piece that has lost an attempt without its last
word is not cut until it runs again, since its save may cover more steps than the log knows. A job has at most 256 pieces.

### Where parts are kept

A job's **home** is the region where its first piece was bound. A finished piece sends its part to the caches there,
so the merge reads them without crossing a link, unless those caches could not take one. Parts are not synced, and losing one costs only its steps.
