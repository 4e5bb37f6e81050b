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

## Again for release 0.7, with twice the tests

The aim was again 20 minutes, which is 2,400 s of a core. **It was not met.**

Each run had a fresh clone, an ordinary account, an empty build cache, no outside programs, and two cores by `taskset`. Those were two of 32, and the others were overloaded.
That matters more than was guessed: the kernel's locks, its workers and the disk are shared, and 40% of the time was the kernel's. No run was on a machine of its own.

| Code | Load of the whole machine | `demo` | `go test ./...` | Its CPU | Outcome |
|---|---|---|---|---|---|
| Before the changes below | 95 to 256 | 3 min 35 s | Stopped at 43 min, with half of `e2e` to go | | Four failed |
| After them, `10743412` | 60 to 175 | 3 min 42 s | 42 min 26 s, of which `e2e` took 28 min | 4,646 s | Passed |
| Later, `6f611d30` | 40 to 213 | 4 min 21 s | Stopped at 40 min, in `e2e` and `site/stream` | | None had failed |

The run that passed had at most 2.8 GB of temporary files and 2.8 GB of processes' memory, in samples a few seconds apart. Its build cache took 2.2 GB.

The cores were 91% busy, so neither overlap nor the order of packages could gain much. Before the changes, `e2e` alone took 2,670 s of a core, and all the rest 2,540 s.
The largest of those were `tessbench` with 367 s, `userapi` 250, `replica/sim` 222 and `datasets` 208.

| Change | Gain by itself | |
|---|---|---|
| Keep the EC2 client out of interfaces, so that the linker drops its unused methods | `tess` from 116 MB to 88 MB | Kept. |
| Link the binary into a test's grid, where it was copied and synced | 116 MB less to write for each of some 200 grids | Kept. |
| Run a quarter of the seeds of seven simulations, unless `TESS_ALL_SEEDS` is set, as in CI. End the search for a planted bug when it is found. | `replica/sim` 265 s to 53 s, `replica/disk` 18 s to 4 s | Kept. `stock` and `logtail` keep all theirs, since they demand that rare events occur. |
| Run the demo once, not twice | One run of about 45 s of a core | Kept. The one run has both tests' conditions and checks. |
| Build old releases with no symbols and no inlining | 87 s of a core to 55 s, for release 0.6 | Kept. |
| Kill a finished test's matchmakers, whose leader waited for a successor | A grid stops in 0.6 s, not 1.3 to 1.7 s | Kept. |
| Run three of `e2e`'s light tests at once, not two | Not measured. Four kept the cores 90% busy, and two tests failed. | Kept. |
| `GOMAXPROCS=1` for every node | 41 and 45 s of a core, against 44 and 44 | Dropped. |
| TLS without ML-KEM | 43 s, against 44 | Dropped. |
| All temporary files in memory | 37 s, against 44 | Dropped. A small machine lacks the room. |
| `GOGC=800` in a simulation | 7.4 s, against 7.7 | Dropped. |

The guess that every grid pays one large cost was wrong. A small grid takes about 1.1 s of a core to start, and up to a quarter of a core while idle, mostly in waking threads for Raft's heartbeats.
No function of tess has 2% of that. What is left is to start fewer grids, or to run the fault trials only in CI, and both would test less.

`pytest` left 16 GB and more: each grid's folder has a copy of `tess` and 250 MB of logs that Pebble preallocates, and three runs were kept. It now keeps only the folders of tests that fail.

### A start that fills the interval

The small night's replay stood at 158 of 169 jobs for 270 s, with both cores busy. Its interval between saves is 144 ms, and a tenth of its tasks exit at each save.
On starved cores such a program takes about that long to start, is asked to save at once, and leaves a state that differs though it has done nothing. Eleven of them keep each other that slow.
The test took 63 s, 87 s and 298 s in other runs.

A start is excused only if the program has not caught its signal when a whole interval is over. Looking after each quarter was tried: 90% of the jobs were done at 110 to 117 s, against 132 s to over 150 s,
in three runs each. But ten or eleven jobs were still left at 150 s in all six, because Go's runtime catches the signal long before the program works. And a pilot that hears late of a start
would take real work for it. So that was dropped, and the test is as it was.

### Two failures with no known cause

Each came once with four of `e2e`'s tests at once, and the second again with three. Neither gave a wrong answer.

| Test | What was seen | What did not bring it back |
|---|---|---|
| `TestOverlappingColumnsLeaveTheOriginOnce` | The origin sent each block once, but readers were waiting for 1.3 MB of 16 MB. | Pausing the caches through the election |
| `TestWorkOnOutputsRunsInTheRegionThatStoresThem` | One task ran in the other region. | Pausing the region's stores for 1.5 to 5 s under the task before it |

## Release 0.8 on two cores

The method was the same, on a machine whose other cores had a load of about 100.
While other work also shared the two cores, `TestSmallNightKeepsEveryPromise` failed, and so did one replay of it: ten or eleven jobs that exit to save got almost nowhere, with an interval of 0.14 s. That looks like what is left of [2640](bugs/2640-start-takes-the-interval.md), and was not traced further.
With the cores kept free the replay ended in 77 s, against 57 s for 0.7.0, in one run each.

The whole suite then ran on `78da92d3`. The demo took 4 minutes and the tests 54, of which `e2e` took 36. **Four tests failed.** Three showed faults of the product: an abandoned search was given as a refusal, [4980](bugs/4980-third-copy-is-never-dropped.md) and [4981](bugs/4981-first-job-is-not-stocked.md).
The fourth was the test's: with no locale, Chromium did not save a file whose name is not ASCII. All four have since been mended.
