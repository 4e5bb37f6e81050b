# Jobs are traced

## The problem

Programs exit 0 after a signal, a failed write or a failed read, and the kernel tells of these only to the program. The pilot inferred them: from signals that also reached
the supervisor, within 250 ms, and from polling the disk. That left short outputs that committed (201, 206, 1307), lost the save that answers Slurm's signal (2203), and left
System V memory behind (610). The hold had also cut trivial jobs from 2,151 a second to 876. `tess.map` needs one more such fact: the names that a job has missed.

## What can see an error

One write was made to fail on a full tmpfs, as an ordinary account.

| Way | Result |
|---|---|
| `/proc/PID/io` | `syscw` counts the call and `wchar` stays, as for an empty write or a full pipe. |
| inotify | No event. |
| `syncfs` | Returns 0: it tells only of failed write-back. |
| fanotify's `FAN_FS_ERROR`, tracepoints, audit | Need privilege on the host's disk, and the first tells only of damage. Not timed. |
| seccomp's user notification | Comes before the call, so it has no result. A signal can also end its wait with `EINTR`, which `open` and `stat` never give. |
| `ptrace` | Sees results and senders. |

A prototype in C then stopped at different sets of calls. All figures here are from a busy virtual machine of 32 cores. Its noise is 10% or more on the longer jobs, so the number of stops,
at 9 µs or more each, says more than their times. The cells give stops, and the least CPU time of 3 runs (200 for `echo`).

| Stops at | `echo` | uproot, 6M events | ROOT, 4M events and a skim | `zcat \| awk \| grep` |
|---|---|---|---|---|
| Nothing | 1.4 ms | 3.3 s | 6.9 s | 0.81 s |
| Signals and forks | 1; 2.1 ms | 67; 2.9 s | 62; 7.0 s | 13; 0.93 s |
| And writes, by a filter | 3; 2.2 ms | 75; 3.4 s | 2,296; 8.7 s | 30,280; 1.3 s |
| And reads | 13; 2.4 ms | 3,771; 3.9 s | 4,872; 7.5 s | 67,178; 1.7 s |
| And every name | 112; 3.5 ms | 11,544; 4.1 s | 43,014; 8.6 s | 67,951; 1.6 s |
| Every call, with no filter | 223; 3.7 ms | 28,829; 3.8 s | 63,066; 9.4 s | 68,557; 1.6 s |
| Notifications of reads and writes, with no results | 6; 2.4 ms | 1,851; 3.8 s | 2,421; 6.8 s | 34,072; 0.98 s |

**Chosen: a filter that stops at reads, writes, opens and changes to folders.** ROOT makes 17,000 calls of `stat`, `access` and `readlink` as it starts, so those are traced only for a ledger. That is what is left of 1307.

Tracing with no filter was the runner-up. It can be dropped at any moment, for a debugger or when it costs too much. But a shell script would use up any budget at once, and with it the guarantee.

## What it costs

On a real grid, by the medians of 9 runs in turn (5 for the long one), timed inside the job. The supervisor's own CPU is in brackets, and is the steadier figure.

| Job | Untraced | Traced | With a ledger |
|---|---|---|---|
| uproot, 90M events | 33.8 s (0.18) | 32.9 s (0.76) | 33.6 s (0.96) |
| uproot, 6M events | 2.53 s (0.01) | 2.73 s (0.11) | 2.92 s (0.18) |
| ROOT, 4M events and a skim | 8.79 s (0.06) | 8.64 s (0.20) | 9.14 s (0.62) |
| `zcat \| awk \| grep`, 5M lines | 0.88 s | 1.59 s (0.51) | 1.48 s (0.49) |
| 50,000 lines, each flushed | 0.05 s | 1.35 s (0.73) | 1.28 s (0.71) |
| 500 times `/bin/true` | 0.49 s | 1.01 s (0.20) | 1.09 s (0.24) |

The supervisor adds 2% to the CPU of the long uproot job and of the ROOT job. The job of 2.5 s takes 8% longer, nearly all as Python starts, which is less than the hold that it no longer waits for.
An earlier set of 5 runs gave the ROOT job 1% when traced and 15% with a ledger. Programs that do little but small reads and writes pay 25 µs a call, and `TESS_TRACE=0` is for them.

| Trivial jobs | CPU a run, `BenchmarkTracing` | Jobs a second on 16 slots, `tessbench jobs --jobs 3000`, three runs in turn |
|---|---|---|
| Before | 2.1 to 2.4 ms | 148, 148, 161 |
| Traced, started by a plain `fork` | 5.9 ms | |
| Untraced, started by `clone` in shared memory | 2.2 to 2.4 ms | |
| Traced, likewise | 3.3 to 3.7 ms | 275, 427, 569 |

The pilot's CPU a job fell from 6.5 ms to 6.2, since the probe of the disk has gone. About 0.5 ms of the tracer's part is the kernel compiling the filter for each run.

Not built:

- **A filter that passes over standard input and output**, with another injected once a file is put there. It would free logs and the inner stages of pipelines, which make most of those 67,000 stops.
  But it has to write to the program's registers and stack, in four ways for four architectures, in every script that redirects. The tracer only skips the second stop for a pipe.
- **One filter for a sandbox's life.** Its holder could not itself read or write, which rules out a thread of Go's. A [thread outside Go](cost-of-a-job.md#a-second-round) has since come to hold it.

## Signals

A signal from outside is swallowed, so the program is unharmed. The pilot then sends its own `SIGTERM`, once, and keeps that save. This is why the two earlier tries failed (2081, 2204): they counted signals that the program had already taken.
Four jobs that ran a child for each event, and that a second signal would have cut short, were sent `SIGTERM` twice, to every process, under 5 ms apart. Job 0 resumed 19 times, each time further on, and all four sums were right.

- The kernel merges a signal into one that waits. So if the pilot's is on its way, one from outside stands in for it. If the program's own may be, it is delivered and the run is spoilt.
- `sigwait`, `signalfd` and `sigpending` stop for no tracer. Their results are read, and one from outside spoils the save too.
- `SIGKILL` names no sender. It is from outside unless the program was seen to send it, to ask for it at its parent's death, or to limit its CPU time. That catches the kernel killing a child for memory.

Wrong guesses: that a new process is always seen before its parent can kill it (`sleep 600 & kill -9 $!` looked like an outsider's), and that a start could return before `exec` (a held program then stopped as a copy of the supervisor).

## Debuggers

A thread has one tracer, and under any other the filter fails its calls. A second filter cannot undo that, since the one notification listener is the [fence's](metadata-fence.md). So a program that calls `ptrace` is killed and started again untraced,
and the pilot remembers its task. gdb, strace and LeakSanitizer go that way. Valgrind, Open MPI, Apptainer and Python's `multiprocessing` ran traced.

ROOT runs gdb when it crashes, and to repeat hours of work for that would be a waste. A crashed process is lent to the debugger, and only a failure is accepted of it.
The first try refused gdb's trial of `PTRACE_TRACEME`, and gdb hung.

io_uring is allowed. Its errors are not seen, so the disk is polled from then on.

## What is left

Untraced runs have the hold and the polling, and their gaps. A failed write-back is seen only by a program that syncs.

A traced program is woken by signals that it ignores, such as `SIGCHLD`, as it is by a stop. So `epoll_wait` may give `EINTR`, and a large write to a full pipe comes back short. Python with `-u` would drop the rest.
The tracer sees such a `write`, `writev`, `send` or `sendmsg`, and if the next does not go on from there, the program is started again untraced. So is one whose `recv` with `MSG_WAITALL`, or large read of random bytes, is cut short.
At first a short write counted only if the signal stopped its own thread. But any busy thread of the process may take the signal, and a disk with too little room cuts a write short with no error at all.
So every short write that was meant to wait now counts, unless a handler ran. So does a short read of random bytes, and one with `MSG_WAITALL` if a copy of its socket shows no other cause: a stream that blocks, has no time limit and has not ended.
Any other short read still needs the signal. Before that, a test whose second thread took the signal got past the tracer in 5 of 12 reads.
For a program of amd64 the tracer turns such an `EINTR` into a restart. On arm64 it cannot, since the first argument is gone by then.
At first it restarted every call, and each with its whole time limit: `asyncio.sleep(3)` took 32 s beside children that ended 2 s apart. So a wait that is given a time kept its `EINTR`, as after any stop.
The tracer now [shortens the limit](bugs/2291-ignored-signal-ended-a-wait.md), which takes a stop at every timed `epoll_wait`.
An independent model tester found these reads, and that the tracer's `WCONTINUED` took from bash the news that its job had been continued.

A second independent model tester ran 22 small programs traced, untraced and by hand, most with children ending throughout. No output was wrong, but two things remain.

- **Needless second starts.** The tracer knows the rest of a write by its address. Python's buffered files and `multiprocessing` copy a small rest elsewhere before they write it,
  and `os.urandom` reads its own rest. Each was started again, and the task's other jobs then ran untraced too. To compare the bytes instead would pass a program that drops a rest
  and goes on with the same bytes, such as zeros. A second start is the smaller harm. The tracer has since come to [finish such calls](finished-calls.md).
- **A socket's own time limit** (`SO_RCVTIMEO`) starts anew with each restart: a wait of 1 s took 6 s beside children that ended 0.5 s apart. To keep its `EINTR` would end that,
  but a program with no handlers may take that for the end of its data. A late timeout is the smaller harm. A receiver now [polls for the time that is left](bugs/2291-ignored-signal-ended-a-wait.md).

A file system that a job mounts itself counts like any other. A program that fills its own tmpfs on purpose needs `TESS_TRACE=0`.

The tests pass on amd64 with Linux 7.3, and in an emulated arm64 machine with Linux 6.1, for 64 and 32 bits. Nothing older was tried.

## The exact rules in release 0.7

The pilot traces a job, so that a run which met a signal from outside or a failing disk never commits. A process can have only one tracer. So a program that starts gdb,
strace or LeakSanitizer is started again untraced, at no cost in tries, and its log says so. So is one that leaves a call unfinished which tracing has cut short; on amd64 the tracer itself finishes a `write` to a pipe or a socket, and a read of random bytes. ROOT's stack trace after a crash needs no second start.

A run is not traced if the machine forbids it, the pilot has `--no-tracing`, or the job uses a debugger. `tess pilot --check` says what the machine allows. The pilot then has to infer:

- A signal counts only if it also reaches `tess-sandbox`, during the run or within 250 ms of its end. Results wait for those 250 ms, and no save that follows such a signal is kept.
- The disk's room is looked at every 1 to 50 ms, and a write and a read are tried every second. A shorter fault is not seen. The same goes for a program that uses io_uring.

### Runs that are not trusted

Programs may exit 0 after any of these. So no output, save or step is kept from a run that met one, and the job runs again at no cost in tries.

| | How the pilot knows |
|---|---|
| A signal from outside | The tracer sees its sender, whichever process gets it. Signals that suspend or resume do not count. A `--checkpoint` program's save is still kept, unless the signal could not be kept from it: `SIGKILL`, or one that it takes with `sigwait` or `signalfd`. |
| A full or failing disk or mount | The tracer sees a call fail with `ENOSPC`, `EDQUOT`, `EIO`, `ESTALE` or the like, or a mapped page fail. Devices such as `/dev/full` do not count. A fault that the pilot itself meets counts for all that are running. |
| Changed software, images, inputs or sent files | After each run, or when sent files are copied, it reads again every file whose ctime has changed. It reads all of a run's inputs, software and image again, which finds a failing device, before a save or a result of that run leaves the machine. Later steps go on while software, or an input that they share, is read. A notice must leave time for that, or the job goes on from its save before. The next job fetches them anew. |
| A folder that was replaced | After each run, and every 10 s, it checks that no other has taken the place of a `--mount`, of a link on the way to it, or of a folder or a link to one in a folder that is shown as it was, on a local disk. A link to a file there counts once the old file has gone. The program might have found nothing. To spare running jobs, mount the folder above. A job that meets this time after time, with no save between, does use up its tries. |

## Since release 0.7

No program is started again untraced, and no pilot goes untraced unasked: see [201](bugs/201-signalled-runs-commit.md). The tracer also [checks each read of an input](bugs/3219-brief-bad-read.md).
