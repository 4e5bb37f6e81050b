# Saving unmodified programs

## The problem

A reclaim cost minutes only for jobs with steps or checkpoints of their own. In the model, the heavy night took 13.5 hours if no other job saved, and 9.8 if the long ones
saved every half hour. A study by a model reviewer found that CRIU cannot dump a traced or filtered process, and that gVisor would replace the sandbox and slow jobs by up to 49%.
Its spike of 826 lines resumed real programs from a tracer, with no privilege. But a program with a time budget made 149 of 300 toys and exited 0.

So `--auto-save` is built into the supervisor: `site/autosave` takes and resumes images, `site/trace/frozen.go` holds a program still, and `site/job/images.go` joins that to saves.
Figures here are from a virtual machine of 32 cores at a load of 40 to 55.

## What is saved is on a list

The spike looked at `/proc` and declined what it recognised as unknown. That misses state which `/proc` does not show, such as a subreaper, a registration for `membarrier`, or leave to use AMX.
So a second seccomp filter stops at every call that is **not** on a list of about 200, and a process that succeeds with one is not saved while it or its children live.
The kernel caches the verdict for listed calls, so they cost nothing. Open files and mappings have lists of their own. Node.js is declined this way, for `pkey_alloc`.

A declined save costs a pause of some tens of milliseconds, so the wait for the next try doubles, up to a sixteenth of the interval or a hundred such pauses.

## Clocks

| Option | Verdict |
|---|---|
| Ask the user to declare that clocks do not matter | The study's advice. It is a note, and no fix. |
| A time namespace | Moves only the monotonic and boot clocks, and not after its first process has started, so it hides neither the wall clock nor a pause. |
| Never resume a program that has read a clock | Every Python and ROOT program has. |
| Hide the vDSO, and stop at each reading | About 25 µs a reading, by the tracer's known cost. Not built. |
| Patch the kernel's vDSO at a resume | A thread, or a signal frame, may be in the middle of it, and images would depend on the kernel's build. Not built. |
| **A vDSO of our own, from each exec on** | 183 bytes of code: the system call, plus an offset, and again if the offsets have changed meanwhile. `time.time()` in a loop goes from 0.13 µs to 0.5. |

All else goes through the tracer: direct calls, processor time (`getrusage`, `times`, `wait4`, the CPU clocks), deadlines (`futex`, `clock_nanosleep`, timers), `/proc/uptime` and `/proc/PID/stat`,
and the dates of files, both ways. `rdtsc` is made to fault and is answered. The kernel takes a handler away to deliver that fault to a thread which blocks it, so the keeper puts that back.

The pause of a save is hidden just as a move is. That makes every saved job run on the translated path, which is then no rare case. A save that is declined at its survey hides nothing:
the cause may be a timerfd or a peer, which would then seem early.

A wait with a time limit goes on with what was left. The spike began it afresh, so a sleep of an hour would never have ended between saves half an hour apart.

A clock that cannot be stopped ends saving when it is read. If a gap has been hidden by then, the run is void and begins again, unsaved.

**What a program can still see:**

- Each pause and each move looks like 10 ms, or a coarse clock could go back. Threads stop up to half a second apart, and a declined save is a stall of that length at most.
- The true time, from any other machine. Its own date is behind by the sum of its gaps.
- Counters of the whole machine: the lines of `/proc/stat`, the idle time in `/proc/uptime`, load, free memory, and `/proc/1`. Its own counts of faults and bytes in `/proc` start again.
- The host's name in `/etc`, its cores in `/proc/PID/status`, and the core that it is on. Its priority and locked pages are not put back.
- The blocks of a file, and the inode and dates of a file outside its folders that it has not opened. A name that was missing may be there.

So it stays an option until a tester has tried hard. A default would also put the costs below on every long job.

## Inodes

The dynamic linker takes two libraries with one device and inode for the same, and `cp`, `tar` and `make` compare them too. After a move an old number may be another file's.
So files that the program knew keep their looks, and all others get hashed numbers.

## What an image is, as files

The first plan kept an index of blocks in the supervisor and wrote only new ones, packed. Saves were being rebuilt to store each chunk of 256 KiB once anyway, so that would have been the same logic twice.
An image is now raw windows of that size, and stands alone. The price is that every save writes all memory to the local disk, where up to three images may lie. One that would take half of the free room is declined.

| For 2 GB (`BenchmarkImage`) | Seconds |
|---|---|
| The floor: two copies by three threads, at the 3.2 GB/s that each reaches with `dd` | 0.42 |
| The spike, which hashed each page | 2.8 at first, then 2.0 |
| **The pause**, in two runs | 0.64, 0.67 |
| The resume, from a local image | 0.59, 0.62 |

That is 0.04% of half an hour. To shorten it, a fork could be read in the program's place, but the program might then need its memory twice. Soft-dirty bits are not in every kernel.
The job's folders are read whole in each pause, since a write through a mapping may change no date.

**Wrong guess: `process_vm_readv`.** It pins pages, and the kernel unshares a page before it pins it. Four processes that shared 64 MiB passed their 200 MiB during a save. `/proc/PID/mem` does not do that.
A resume would have unshared them too, so a child that runs its parent's program is saved as its differences from the parent, and is forked from it again.

**Wrong guess: SHA-256 for libraries.** With ROOT's, most reclaims of the first campaign fell within the resume, which took over a second. Two CRCs tell versions apart as well.

**Wrong guess: that spare threads keep Go from taking a process id.** It took one once in some hundreds of resumes. The supervisor now ends such a thread, and the resume is tried again.

## What it costs between saves

Three runs each, in turn, with no save. The programs' own times vary by 15% here, so the supervisor's is the steadier figure.

| Program | Its CPU, without and with, s | The supervisor's, s | Added, of the program's |
|---|---|---|---|
| Pythia | 9.3, 9.9 | 0.03, 0.04 | 0.1% |
| Threaded RDataFrame | 19.5, 19.0 | 0.38, 0.49 | 0.6% |
| uproot | 6.2, 6.3 | 0.11, 0.19 | 1.3% |
| RooFit | 6.5, 6.3 | 0.71, 0.85 | 2.2% |
| Dask's threads | 7.8, 8.0 | 0.12, 0.35 | 2.9% |

Most of that is paid as a program starts: over 37 s of uproot the supervisor added 0.2%, and over 51 s of RooFit 0.4%, by two runs each. **Dask misses the aim of 1%**, and on this busy machine its wall time grew from 5.5 s to 6.4.
Python's threads wait for its lock with a deadline, and each such wait is two stops: one to move the deadline, and one to put the register back. A time namespace for each resume would spare the monotonic ones, if pauses were left visible.

## Streams

`--stream=file` needed nothing. A URL is in the program's memory, so its session listens at a random address of loopback, which the next attempt takes over with its secret.
To close the connections at a resume was rejected, since some readers take that for the end of the data. A connection is saved only when both ends' byte counts show it at rest, and a new one stands in for it.
For `root://` it begins with a greeting that lists the open handles. A job that is always in the middle of a read is never saved.

## Failures

An image may hold whatever makes its job fail. So the second try resumes, which is cheap. At first the last only began afresh, but then any defect of images still failed a sound job. It now runs with no keeper at all, and so unsaved.

## What an independent tester found

A model tester who had written none of this got wrong answers with exit 0 within half an hour, mostly from state that was on the list and was not put back exactly.

| Bug | What a program saw | Now |
|---|---|---|
| 5260 | A second `glob` gave another order, so 9 of 10 results got the wrong label. The manual had said so, which was no fix. | The image has the order of each listed folder, and the keeper answers `getdents` after a move. So a listing that is under way can be saved too. |
| 5261 | A timer on a thread's processor time never fired. | Declined. |
| 5262 | A save read untouched shared memory into being, and the job was killed for it. | `mincore` says which pages there are. |
| 5263 | `pread` and `readv` of `/dev/zero` came back short at a freeze. An ignored `SIGCHLD` did the same to any traced job. | The tracer finishes them, as it did `read`. |
| 5264 | Edge-triggered and spent `epoll` events came again. | Those that the resume causes are taken. One that waits, or a spent watch, declines the save. |
| 5265 | A blocked timer lost its count of missed periods. | Declined. |
| 5266 | A limit on processor time counted from the resume. | The run begins again. |
| 5267 | One thread's `rdtsc` took the handler of `SIGSEGV` away just as another needed it. | A process that dies so has the run begin again with no keeper. |
| 5268 | A mapping of a deleted, closed file was grown after a resume, and met `SIGBUS`. | Open: only what is mapped can be read without privilege. The last try succeeds. |
| 5269 | A file made with `O_TMPFILE` came back on another mount, and could not be named. | It comes back on its own, with its mode. |
| 5270 | `rdtsc` takes 13 µs. | Open. A limit on its rate would also catch idle threads that spin on it, as OpenBLAS's do. |
| 5271 | The fix of 5260 ranked new names last, so a loop that wrote beside what it read went on into its own outputs. | New names come first. |
| 5272, 5273 | A file named after the host had 1 line of 20, and work shared out by the number of cores gave a wrong sum. Both had been listed as visible. | `uname` and `sched_getaffinity` tell of the first machine, and the class has the number of processors. A program that pins itself needs the same cores. |
| 5274 | A loop that calls `clock()` or `fstat` every 15 µs made 2.7 times fewer toys in its budget, with no save at all. | Open: each is a stop. |

Also open: `rdtsc` unblocks `SIGSEGV` in a program that has no handler for it, and an `flock` that only a mapping holds is lost.

## The campaign

[`campaign.py`](saving-unmodified-programs/campaign.py) runs real programs on a grid of one machine, as an ordinary user, and compares outputs and logs with an undisturbed run's.

Each is reclaimed 20 times, one time in five by `SIGKILL`, and its pilots' folders are on ext4 or tmpfs at random.

With a fresh seed, before the fixes above, **all 13 matched, after 259 reclaims and 255 resumes, with none refused**, while caches were killed 41 times. Two more seeds gave the same. The last, with all those fixes but that of 5272 and 5273, had 260 reclaims, 255 resumes and 38 kills of caches. They are uproot on a copy, a streamed file and HTTP; a ROOT loop over `root://`;
threaded RDataFrame; a ROOT macro; RooFit; Pythia; a numpy fit of 200 MB; `multiprocessing`; Dask with SQLite; a pipeline under `timeout`; and `make` with `g++`.
The HTTP one ended after 19 reclaims, and the logs of the `root://` one, which show its URL, were not compared.

Earlier seeds found no difference either, but two programs of theirs were faulty and failed undisturbed too. `restless.c`, which now runs in CI, passed through 335 resumes.
Go, Perl, bash, `xz -T2` and asyncio ran to their ends through 29 to 113 each. A fit of 1 GB left its machine 13 s after the first notice and 4 s after each of three more, and was stalled 5 s by each load.

Writing the tests found one more slip: a step that was left out after its image had been refused kept the image's part of the log.

**Between machines.** Three jobs moved among four separate VMs with one kind of processor and one kernel, whose pilots were reclaimed every 9 s: a pool of processes, the pipeline, and two threads that also watched the clock for a gap.
They were resumed 4, 4 and 8 times, each time on another machine, and none was refused. All three outputs equalled those of direct runs.

**Not tried:** another kind of processor, another kernel, cgroups, and images of over 1 GB on a grid. The class is the processors' number, model and features and the kernel's series, which is likely stricter than it need be.
