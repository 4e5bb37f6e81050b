# Checking only what a run has used

## The problem

No result may come of a rotten disk. Release 0.8 kept that promise by reading everything again: all 2.7 GB of a conda environment after every run and step,
and each input at every save and slice. A model reviewer's profile found that this was nearly all of a warm job's cost, and that on a warm machine it checked the kernel's cache and not the disk.
It also lost [the save on a short notice](bugs/2105-save-on-notice-is-lost.md).

## Three rules

| Rule | Where it does not hold, and everything is checked |
|---|---|
| **Only the entries of the software that a run has used are checked.** The tracer lists them. | Images, untraced and resumed programs, io_uring, a debugger, a program that mounts something or hides its memory, a start that fails |
| **An input is not read again if the tracer has checked every read of it.** | The same, and maps, 32-bit programs, threads that move one position together, and pilots that do not isolate |
| **A file is not read again while its witness is whole.** That is an untouched mapping, from which the kernel removes each page that it drops. | No spare memory, a network's file system, a limit on address space |

### How to know what was used

| Option | Against |
|---|---|
| The ledger's names, resolved by the pilot (the reviewer's trial) | It missed links from outside the software, and the loader that a binary names. |
| Inodes at `open` and `exec` | Exact for bytes. But a file that a cleaner has deleted is never opened, and the program goes on without it. |
| inotify on each folder | It would cover untraced runs. An environment has thousands of folders, the limit on watches is the account's, and it sees no lookups. Not built. |
| The device's count of sectors read | It needs no list and no memory, but any read by anyone on that disk voids it. Not built. |
| **The tracer follows each name link by link, and asks the kernel for each open file's name** | A `readlink` for each part of a name outside the software. |

The list is a file in memory, since a pipe would wake the pilot for each of ROOT's thousands of names.
Two holes were not in the study. The supervisor searches `PATH` itself, untraced, so a deleted `python` would have given way to the machine's.
And software that lies behind a link such as `/lib`, or in a folder that the program renames, has another name to the kernel, so nothing was listed. I found that only after the first version had landed, while making the lookups cheaper. Each has a test.

### The witnesses' memory

Mapped pages count in the pilot's resident size, which a batch system may add up. Memory that no job has been promised would be safe, but a full pilot has none.
So witnesses get a quarter of what the pilot lends, less a quarter of each job's limit from the moment that its supervisor finds it above half. Without room, the used files are read.

## What each change gains

`taskset -c 0-11 tessbench costs --repeats 1 --software ENV` ran three times for each build in turn, on a quiet virtual machine with AMD EPYC cores. Times are of the processor, as medians and ranges.

| | Before (`778eda0c`) | After (`1c8cf2a1`) | Aim |
|---|---|---|---|
| Pilot, warm `true`, s | 1.19 (1.14 to 1.24) | **0.005** (0.005 to 0.006) | 0.01 |
| Pilot, `import uproot`, s | 1.35 (1.08 to 1.39) | 0.059 (0.051 to 0.070) | |
| Pilot, `import ROOT`, s | 1.25 (1.10 to 1.33) | 0.114 (0.107 to 0.117) | |
| Program and tracer, `import ROOT`, s | 3.5 (2.9 to 3.6) | 3.8 (3.5 to 3.8) | |
| Share of an input read again at each slice | 0.89 (0.78 to 0.89) | **0** | 0 |
| Pilot's reads of a staged byte from its file | 2 | 0 | |
| Pilot, staged input, s/GB | 1.77 (1.68 to 2.07) | 1.58 (1.58 to 1.69) | 0.7, missed |
| Pilot's reads of an output's byte | 3 | **2** | Under 3 |
| Pilot, output, s/GB | 3.0 (2.5 to 3.1) | 2.6 (2.5 to 2.6) | |
| `dd` in pieces of 32 KiB, traced, s/GB; untraced it is 0.12 | 10.2 (9.8 to 10.8) | 6.5 (5.9 to 6.6) | 0.5, missed |
| Trivial jobs a second | 1,204 (1,203 to 1,399) | 1,388 (1,206 to 1,555), which is within the noise | 3,000, missed |

The aims were set on a Xeon, where the old build's first, seventh and tenth rows were 0.75, 1.29 and 2.45.
A second set of runs, with `0e72ae11`, took the witnesses away by a limit on address space:

| Pilot, s | The list alone | With witnesses |
|---|---|---|
| `true` | 0.005 (0.004 to 0.005) | 0.005 (0.005 to 0.009) |
| `import uproot` | 0.115 (0.112 to 0.125) | 0.049 (0.048 to 0.058) |
| `import ROOT` | 0.38 (0.38 to 0.39) | 0.098 (0.082 to 0.101) |

What is left for ROOT is a third each of `lstat`, of the page table of 1 GB, and of small files and bookkeeping. All is checked twice, once for the early check that [narrows a wrong answer](bugs/3219-brief-bad-read.md).
Listing cost ROOT's tracer 0.14 s in a profile, before it learned to skip the way to the software's folder. It is now lost in the noise: 3.4 s (3.3 to 3.6).
A program's first use of a file costs the pilot one read, as does its first after a page has left memory.

Only the outputs of a job of one step, and of a merge, are hashed as they are taken. A step's outputs may rest for hours, and are still read again before the job says that it has succeeded.

## What stands in the way

### A staged input

Each byte now makes one pass through each stage. On the busy Xeon the pilot took 1.16 s/GB: decryption 0.29, the write to the kernel's cache 0.29, BLAKE3 0.27, the socket 0.15, removing the file 0.08 and two CRCs 0.07.
Only one CRC and a wait for the file's lock, 0.07 together, are not needed, so this is within 1.1 of the floor of these passes. To get to 0.7 would take a faster AES-GCM than Go's, and no copy on the disk.

### Small reads

I meant to let a read of verified bytes pass with no stop, and did not build it. A filter sees only a descriptor's number, and cannot be loosened once a process has it.
Inputs would have to be moved to numbers of their own, which `dup2` undoes, as in `dd` or `<`. And it would rest on a witness of the whole input: once that lost a page, a failed read might have gone unseen, so an input larger than memory could never commit.

[A trial in C](cost-of-a-stop.patch) gives the floors, for reads alone and with no sums. The figures are s/GB, as medians of three on the EPYC.

| Way | With idle cores | On one core |
|---|---|---|
| Untraced | 0.18 | 0.18 |
| One stop, and no check | 1.94 | 0.56 |
| Two stops, and no check | 3.40 | 0.84 |
| Two stops and a second read, as tess does | 3.61 | 0.93 |
| One stop, at which the tracer reads for the program | 2.22 | 0.89 |
| The same by seccomp's notification, which hands its core over (Linux 6.6) | **0.63** | 0.66 |

So the cost is the stops, and above all waking an idle core of a virtual machine, which a full batch node does not have. tess's `dd` took 1.9 s/GB with the whole grid on one core. Each of its writes to `/dev/null` is a third stop, and was a fourth too.
On the busy Xeon a program that only reads took 0.85, against 0.75 for a file that is no input and 0.62 for the trial.
No way that stops reaches 0.5. Notifications come near, wherever the threads run, and are the next thing to build. The tracer would then read every file for the program, since a notification has no result, and share the fence's one listener.
In the end the tracer [pins itself and a busy thread to one core](waking-cores.md#the-tracer-and-its-thread-on-one-core) instead.

### Trivial jobs

Nothing was changed for them. On six saturated cores of the Xeon a job took 5.05 ms, and 3,000 a second on twelve allows 4.

| Role | ms | Its largest pieces |
|---|---|---|
| Three matchmakers | 1.21 | Signing capabilities 0.12, applying the log 0.11, garbage 0.11, checking receipts 0.08 |
| Three stores | 1.08 | Two HTTP requests 0.62, of which checking the signature is 0.13 and `statfs` 0.05 |
| Pilots | 1.04 | The upload 0.17, garbage 0.08, emptying folders 0.07 |
| Supervisors | 0.78 | The start 0.15, serving stops 0.14, Go's scheduler 0.13 |
| The program | 0.65 | Its loader |
| Relays | 0.26 | |

No piece is above 3% of the whole but the upload's two requests. One upload for many jobs' outputs might save 0.6 ms, which is a new protocol and still short of the aim.

## On a device that fails

A pilot ran on ext4 or XFS on a loop device, whose image was changed under a waiting job. Pages were evicted with `process_madvise`, which takes mapped ones too.

| The device is wrong, and | Before | After |
|---|---|---|
| the cache is right; the program reads with `O_DIRECT`, or clones with `cp` or `copy_file_range` | [Wrong](bugs/5220-reads-past-the-cache.md) | Right, in one run |
| the cache is right; it maps the file | Not run | Right, in one run |
| the page is evicted, from a witness too, whether or not the device then heals | Not run | Right, in two runs |
| the page is evicted and read, the device heals, and the page is evicted again at once | As now | Right for an input's reads. [Still wrong](bugs/3219-brief-bad-read.md) for a map, and for software. |
