# The test suite on two cores, and the faults that overlap found

The README's test command had taken 26 of its 30 minutes on two busy cores, and failed. The aim was 20, with no test made weaker.

## Where the time goes

Fresh virtual machines with two cores and 8 GiB, an ordinary user, no outside programs, vendored modules. One run each.

| | Time | CPU |
|---|---|---|
| `go run ./cmd/tess demo`, from an empty build cache | 3 min 40 s, of which about 2 min 30 s is compiling | 6 min 42 s |
| `go test ./...` after it, before the changes below and before the trials of restores, replacements and pieces were added | 14 min 37 s | 22 min 50 s |
| `internal/e2e` within that run | 7 min 52 s, from the seventh minute | |

The cores were 78% busy, so perfect overlap could gain three minutes at most. The first guess, that the suite mostly waits, was wrong:
it is true of a few packages only. `e2e` is the critical path, since Go starts packages in the order of their names.

| Change | Gain by itself | |
|---|---|---|
| Ask `go tool -n` for the binary once in a package, not for each grid | About 1 s of a core for each grid | Kept. |
| List the module once in the layering test | 11 s to 1 s | Kept. |
| Poll a dear condition less often: at most a fifth of the time, and at least every 250 ms | Not measured alone. Starting `tess` costs 40 ms of a core, and was done every 25 ms. | Kept. |
| Run 4 to 6 waiting tests at once in nine packages (`waittest.Overlap`) | `checkpoint` 31 s to 19 s, `store` 31 s to 24 s, `userapi` 45 s to 39 s, `cache` 55 s to 52 s | Kept. |
| Run every test of `e2e` in parallel, four at a time | 493 s to 546 s, of which one test spent 120 s waiting to fail | Dropped. The trials keep users busy until the faults end, so side by side they only take longer: one went from 40 s to 132 s. |
| Run only the light tests of `e2e` in parallel | Not measured on two cores | Kept. With all in parallel, 32 busy cores took 184 s, against 675 s. |

The tests of `job`, `pilot`, `cache`, `checkpoint` and `store`, six of which had failed on two busy cores, then passed twice over beside four spinning processes.

## What failed

Each of the four was the product's fault.

**A job's own script was "Text file busy".** The pilot wrote the script while it was starting a sandbox for another job. That child had a copy of the descriptor until its `exec`,
and Linux runs no file that is open for writing. The job's shell went on to its next command, so the job committed without that line of output.

| Option | |
|---|---|
| Hold `syscall.ForkLock` while writing | A large program, or a slow checkpoint, would hold up every other job's start. |
| Wait for all starting children before each program | Costs every job, most when sandboxes are the bottleneck. |
| Retry on `ETXTBSY` | The job's shell gets the error, not the pilot. |
| Lock the descriptor, close it, and wait for the lock through another (`execfile`) | Kept. Four system calls for each executable, and nobody else waits. Without it the test failed 5 runs of 5, and with it none of 20. |

**A server was refused its own folder.** The same copy of a descriptor kept a folder's lock after its holder had closed it. The lock is now released before the file is closed.

**The check failed for good after a restore,** in 2 of 2 runs beside other grids. See [the users' check](users-check.md). The trial recorded everything but the last check's text, which cost a reproduction; it now records that too.

**A chain gave a stale answer after a restore,** in 1 run of about 25. The first task ran again and gave other outputs. A job of the second lost an attempt before saving, and the next
took up a save from the history that the restore had dropped. A load accepts any attempt before the newest that it is told of, because a save keeps its number when it is only stored again.
The first suspects, file ids and the pilot's shared inputs, were innocent: a restore skips ids.

| Option | |
|---|---|
| Ignore all saves from before a restore | Long jobs that were running at the backup would start afresh. |
| Keep a digest of the inputs in each save | A piece's inputs change when it is trimmed, and old saves have none. |
| After a restore, ignore saves older than the first attempt that the log has of the piece | Kept. If the backup knew an attempt, it also knew the job's inputs, and every later save is sound. |
