# From an edit to its plot

A model that used tess as a physicist would found that ten changes of a cut took 14 to 20 s each, against 2.2 s on warm Dask. Most of that was the cost of software,
which has since gone. The aim was to be as fast as warm Dask, and then twice as fast. **A pool is 1.2 times as fast as Dask on 32 million events, and 2.5 times as slow on 3.2 million.**
So the first aim is met only for work of over a second, and the second is missed. `docs/reference/performance.md` has the figures.

## Where the seconds went

The loop had 16 files and 3.2 million events, on three slots of a busy machine, where Dask took 0.72 s and one plain process 1.36 s.

| Of 3.0 s | Took | Why |
|---|---|---|
| Pickling and packing | 0.17 s | The package was compiled again for each map. |
| `submit` | 0.10 s | A process, an upload and a logged command. |
| Binding | 0.002 s | |
| The pieces | 1.70 s | 0.45 s of work, 0.2 s of compressing ranges for the check at home, and the rest mostly imports. |
| Their merge | 0.77 s | Imports again, to add three arrays. |
| `get`, and the check at home | 0.04 and 0.13 s | |

Over four datasets it took 5.1 s: each dataset started Python anew, and a second task then "merged" one part for each.
We had expected polling and scheduling to matter. They did not: `wait` is a long poll, and the first pieces start 2 ms after the submission is logged.

## The designs

| Design | Verdict |
|---|---|
| Workers as long jobs, with a channel to the session, as Dask has | Rejected unbuilt. It needs a tunnel, and its own answers to commits, reclaims and rights. |
| Pilots within jobs | Rejected unbuilt. The work would be charged twice, and each would need a site's credential. |
| A spare interpreter, started while the user thinks | Rejected unbuilt. It costs a start for each job and merge, so it does nothing for toys. |
| **Ordinary tasks, whose programs a starter forks, on slots that the planner holds** | Built. Commits, saves, retries and rights are those of any task, and all that is new is a hint. |

The three parts are independent, and each may be lost at no cost but time.

- **The starter** (`stayup/starter.go`, `starter.py`) is a program that stays up, and whose steps are "fork this command". It ends as a failed fork did, so the pilot's rules for failures did not change.
  Plain maps and executors use it too, for 5 s. It imports only packages that are known to draw nothing at import, since every fork would share the draw. If a sent file or an own module has the name of something that it has imported, it becomes a new interpreter instead.
- **Holds** (`schedule/holds.go`) live in the leader's memory. A pool has no record: each of its tasks repeats the terms, and closing it is a task that asks for none.
- **The shelf** (`shelf.py`) keeps decoded events in a nameless file of the starter's. Decoding was 70% of a plain process's time. Memory was rejected, since it could fail a sound job that is near its limit.
  It never changes where ranges are cut, so seeds and answers are the same with it and without.

## What each change gained

These were measured in turn, and not each against the start. The first five are from the busy machine.

| Change | Before | After |
|---|---|---|
| The starter, for maps that follow each other within 5 s, with the package compiled once (0.15 s of the gain) | 3.0 s | 1.3 s |
| The same over four datasets, without the second task (0.5 s of the gain) | 5.1 s | 1.7 s |
| The shelf, plain witnesses (0.2 s), and no short first ranges: CPU of a piece | 0.67 to 0.80 s | 0.24 to 0.27 s |
| XXH3 for CRC-32 on the shelf: 100 MB | 0.107 s | 0.011 s |
| One stretch for a 1% sample, not eight: bytes read of 3.8 MB, with ten baskets a column | 3.1 MB | 1.0 MB |
| That checksum, and two lists of modules remembered: a pool on 32 million events, quiet | 1.91 s | 1.40 s |
| All of it: a cold `tess.map`, small and large, quiet | 3.14 and 4.86 s | 1.82 and 3.80 s |
| All of it: 60 toys through `Executor.submit`, and in four chunks, quiet | 7.55 and 0.91 s | 1.60 and 0.40 s |

Holds gain nothing on an idle grid. On a full one they are the difference between starting at once and waiting for a job's end, which only tests show.

## Wrong turns

- A job was first cut over the slots that were held at that moment. A map that came while the pool was opening ran whole on one slot, for 14 s in place of 6. It is now cut by the pool's size.
- With more free slots than the pool has, the planner gave a short map's steps to cold ones, and differently each time, so the shelf never hit. A benchmark whose pool had the whole grid hid that, and a test found it. A full pool now keeps its work for 10 s.
- A job took a sent file for one that it had written, if that was under 0.1 s old. Only slow starts had kept that sound. It now goes by the clock that dates files.
- Counting only idle holds against the limit would have let a busy pool keep every slot that it ever won.

## Columns

A function gets only the columns that its source names, if its events are used in no other way than by name, by `len`, by a cut, or by another function of which that holds (`columns.py`).
Running it on lazy arrays would cover more, but awkward 2.6 has none. Placeholders were rejected, since a function may catch the error and answer otherwise in silence.

## What a second model found

It compared each answer with a direct run. Nothing that a function set, wrote or changed in place reached the next. These did go wrong, the first five in silence:

| What | Cause | The rule now |
|---|---|---|
| A map with `reduce=` over an unfinished task gave 50,000 for 300,000. Passed on, any such map gave its jobs' shares. | One job stands for all until the inputs exist, so the map looked like one that needs no merge. | Jobs are counted only once the map is done. |
| After a new `tess up`, a session got another task's result. | It remembered merges by the map's number. | The `MapTask` has that, and no table does. |
| `len(events[events.Mu_pt > 20])` gave all 300,000 events, where all columns give an `IndexError`. | A jagged cut fails only on a flat column. | A function that cuts always gets one. |
| `events.fields` had one name. | A lambda on a decorator's line was taken for the function. | The definition must have the code's name. |
| A behaviour from one map's `imports=` was in the next. | All maps shared one starter. | The names are part of its command. |
| A plain map waited for six minutes, until it was cancelled, beside its user's idle pool. A pool's own merge would have too. | Held slots serve only tasks that hold. | A pool's merges borrow them. Other tasks still wait, or a long one would take the pool. |

## What stands in the way

- **A durable task costs about 0.3 s more than a call on a worker:** with `check=False` the small map takes 0.44 s, where Dask with kept events takes 0.13. That is four starts of the command at 20 to 50 ms, a fork that mounts and unpickles (40 ms), the parts' upload, a merge (70 ms), and the stores' copies.
  A client that stays connected, and a session that joins the pieces' parts itself, would remove about half.
- **The check at home costs 0.26 to 0.35 s.** Two ranges, of 5.5 MB together, go through the merge and the stores, and three calls are repeated (0.14 s). Shorter ranges would be quicker and find less, so they stayed.
- **Calls are not batched unless `chunksize` says so.** A job's own cost is about 45 ms of CPU, and the session pickles each call for 13 ms. Calls in one job would share a commit, so a crash or a long call would hold up the others.
- A file that no origin has read gets its checksum during the first map. That changes its tag, so the shelf serves it from the third map on.
- A slot that gets two pieces of one map finds the second on its shelf only if it gets the same again.
- A map that fails or is cancelled ends its starters, since they may have loaded something damaged. So the edit after a mistake starts cold.
