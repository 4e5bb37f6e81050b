# Isolation: a cell that is used again

## The problem

1,500 jobs a second on 16 cores leaves 10.7 ms of CPU for each job, for the whole grid. Every job must run in user, mount and
process namespaces, without cgo. Go cannot run code between `fork` and `exec`, so mounts need a second start of the binary.

## Options

`go test -bench Job ./internal/site/sandbox` runs `/bin/true` both ways (commit 201eb63, one run, a busy 32-core AMD EPYC VM).

| | CPU a job | Wall |
|---|---|---|
| New namespaces for each job, by starting the binary again | 18.8 ms | 12.7 ms |
| **A cell with a first process that stays, emptied between jobs** | 2.3 ms | 1.7 ms |

The first spends the whole budget twice, and that was with the small test binary. Two more were not built:

- A raw `clone` that runs a list of system calls without the Go runtime. Its first process would be a copy of the pilot, with
  the pilot's token in its memory and its heap pinned, and it needs unsafe code for each architecture.
- One helper that makes namespaces on locked threads. `/proc` can only be mounted from inside the new process namespace, and
  the job would be process 1, which ignores `SIGTERM` unless it has a handler.

## Choice

Cells. No mount changes between jobs: the pilot fills and empties the cell's folders from outside, while no process of the job
is alive. What emptying might miss (System V memory, keys) could only reach the same user, since a cell never serves another.
The price is a Go process for each running job, and a new cell whenever the user changes.

Two later attempts to make a new cell cheaper did not show in the time from submission to start, which stayed at 39 ms: starting
the keeper before more of the binary's packages are initialised (c409a60, 13.3 to 11.2 ms of CPU), and building the cell while the
inputs are fetched (c54133d). A spare cell kept ready was not built then, since it would add a process to every idle pilot.

## A root pilot

With uid 0 mapped to the job, dropping capabilities is not enough: root owns `/etc/shadow` and passes the peer checks of local
sockets. So jobs become `nobody`. That broke `--mount` of a folder from `mktemp -d`, which is mode 700. Granting
`CAP_DAC_READ_SEARCH` would have opened `/etc` again; an id-mapped mount opens only what the operator named.

## What went wrong

- Descriptors that the pilot had inherited reached the job. A test that counts `/proc/self/fd` found 6 instead of 4.
- Apptainer refused to start in a cell until it had a `/dev/pts` of its own.
- Nice 10 alone would have done nothing: with the kernel's automatic groups, priority counts only within a session, and each job
  had its own. The pilot now also lowers the priority of the cell's session.
- `/bin/true` would have reported the keeper's memory as its peak, because a child's `ru_maxrss` starts at its parent's.
- A sent file was accepted as an output of the same name, on purpose at first. A review showed the cost: a histogram left from a
  trial run is committed when the program writes none, and a merge adds it in at every level. It never counts now (360984b).

Control groups could not be tried on the development machine, which has version 1 only. They were tested as an unprivileged
user in a delegated group, on Debian's Linux 6.1 under QEMU.

## A thousand cells at once

When a night begins, one machine starts all its pilots and jobs together. Jobs waited 3.3 to 4.2 s at 1,000 slots but 1.3 s at 600, so something grew faster than the load.
A profile at 500 slots on 16 cores showed about 120 ms of CPU a job, most of it in the kernel. Some 40% moved the inputs through cache, proxy and pilot, and a quarter was keepers.

Mean wait from binding to start, `night` 101 at `--scale 0.5` cut short, on 16 cores; each figure is one run, with other work on the other 16:

| | Wait | |
|---|---|---|
| Before | 1.82, 1.61 s | |
| A pilot's jobs fetch one after another, smallest first | 1.63 s | Dropped, not committed: within the noise. |
| A cell keeps normal priority for its first seconds | 1.62 s | The same. |
| The cell that probes for isolation serves the first job, and connections for saves wait for the inputs | 1.40 s | |
| All of those | 1.31, 1.58 s | |
| **The probe and the connections, no `kill(-1)`, and no interval before the cell is built** (`0f41cd5`) | 1.35, 1.34, 1.29 s | |
| That, without `pivot_root` (`b95c325`) | 2.02, 1.63, 1.64 s | Pilots asked for work sooner, so jobs *started* at 2.7 to 2.9 s instead of 2.9 to 3.3 s. |

`pivot_root` visits every thread of the machine while holding the lock that forks and exits need: about 4 ms a cell in that profile, one cell at a time. Moving the new root over the old
one and calling `chroot` avoids that, but leaves the host's mounts in the cell's namespace, covered and locked. A real machine with a few dozen cells gains nothing from it.

At 1,000 slots on 32 cores, with both commits, five nights waited 2.2 to 2.9 s, against 4.2 s in one earlier run. That run was a fresh machine's first and other
changes lie between, so it does not isolate `b95c325`. The bar for giving up a margin of isolation had been set at halving the wait, so it was reverted.
The full-size figures of `19f578b` were taken with it, and the shipped code was not timed at that size: expect its first seconds to be slower.

A crowd that starts in under the 0.7 s that a night with 1% stalled can afford is out of reach on one machine: the inputs alone take longer.

## Starts that take a second

In some nights on a busy host programs took 1.1 s to start instead of 0.15. That was seen on `44c70ed` and not on `93736d9`, so we suspected a change between them: the margin on saves, their second
copy, or the pilot's shrinking. It is none of those. `93736d9` is as slow under the same load, and starts were slow with a third of the CPU idle.

Sampling the stacks of sleeping threads found about 110 of them waiting for `namespace_sem`, the one lock over all of a machine's mounts. A cell takes it about 30 times, and four attempts in five need a new
cell, because the user changes. `pivot_root` holds it while visiting every thread: 3 to 7 ms, against about 0.5 ms for all the rest. So its load is threads times cells a second, and both grow with the night.
A waiter that is slow to get a core holds up all behind it, which is probably how a host short of CPUs tipped a smaller night over. That host was not at hand to check.

| Option | Result |
|---|---|
| Keep emptied cells for 30 s, not 3 | On one night's trace, 1,485 builds for 2,218 attempts instead of 1,779, and more threads for each to visit. Not built. |
| Fewer mounts | Two or three can go. The 17 binds in a row had fewer waiters than the single call that comes first. Not built. |
| A file lock, so that a machine builds one cell at a time | A paused pilot, or a job, could hold up every other. Not built. |
| Clone cells from one prepared namespace | They would share a user namespace, or keep its `/proc` under their own. Both give up isolation. |
| `OPEN_TREE_NAMESPACE` of Linux 7.0 and `setns`, without `pivot_root` | `setns` moves one thread, and the keeper's others would keep the host's mounts. A second `exec` mends that, for about 10 ms of CPU, which is more than `pivot_root` costs a real machine. Not built; it is the one to try if replays must start faster. |
| **A spare cell while the pilot has a job** (`f17de72`) | On the trace, it is there for two builds in three. It takes the wait off the job's path, and does not shorten the line. |

The lock ignores pinning, and other replays were running on the machine's other cores. So runs in turn mostly measure those. `night` 101 at `--scale 0.25 --regions 12`, on 8 cores:

| | Median start, s | Night, s | Threads on the machine, thousands |
|---|---|---|---|
| `93736d9` | 0.07, 3.3, 1.5 | 184, 256, 202 | 18, 19, 20 |
| `696611d` | 3.3, 1.2, 4.6 | 210, 203, 213 | 20, 18, 20 |
| That, with a spare | 0.08, 1.35, 0.78 | 197, 197, 199 | 9, 18, 22 |

Two nights run at once meet the same line. At `--scale 0.125 --regions 6`, three pairs each, with about 21,000 threads:

| Against the spare | Median start, s | With the spare | Slot-seconds stalled | Night, s |
|---|---|---|---|---|
| `696611d`, the first 85 s | 1.26, 3.27, 3.54 | 0.52, 1.01, 1.10 | 41, 38 and 37% fewer | |
| `93736d9` | 3.55, 8.96, 1.96 | 1.23, 6.21, 0.71 | 42, 28 and 46% fewer | 242, 265, 210 against 223, 253, 219 with it |

The slowest hundredth of starts is no better, nor is the rush at time 0. On 3 cores, where the CPU is the limit, the median went only from 1.26 to 1.03 s, in one run each. Pilots used 2 to 15% more CPU in the pairs with `696611d`, while
committing 0 to 8% more jobs. An idle pilot has no spare, and held 17.4 to 17.7 MB (peak 18.8).

Asking what a cell that waits could miss turned up an older hole. When a hidden file is replaced by a rename, the kernel drops the mount that covers it, and a reused cell showed the new file to later jobs.
A waiting cell is now dropped if any hidden path has a new inode. A job that is already running still sees the file.

## The exact rules in release 0.7

### What a pilot lends

| Lends | Default |
|---|---|
| `--slots` | The cores that the process may use. |
| `--memory` | 95% of the machine's, or of its control group's limit. If `--dir` is on tmpfs, scratch comes out of this: at most half of it, unless `--disk` is given. |
| `--disk` | 80% of what is free in `--dir`, measured again when the pilot has no job and raised if that has doubled. Software, images and sent files that no job uses may take a tenth as much again, and so may copies of sent files. Inputs that no job uses stay for `--keep-inputs` (1 min), in what no job has been promised. |
| Tags | Each `--tag`; `arch=amd64` or `arch=arm64`; `cvmfs=REPO` for each `--cvmfs REPO`, or `--cvmfs REPO=FOLDER` if it is mounted elsewhere; `apptainer` if it finds that program and can show it to jobs. |

Say `--reclaimable=false` for a machine that stays, to attract jobs that cannot save. Explicit values are taken as given, even beyond what the machine has.

The pilot works in a new folder in `--dir`, or in `TMPDIR`, and removes that when it leaves. Any number of pilots may share a `--dir`, also on NFS or Lustre, and each counts its free space as its own unless it has `--disk`.
A killed pilot's folder is removed by the next that starts there: at once on the same machine, and after an hour of silence from any other. A pilot that was only paused for that long drops its work and exits 1.

### Isolation

A job runs in a **sandbox**: user, mount, process and IPC namespaces of its own, with no capability and no way to gain one. It sees
the system's folders and each `--mount`, read-only. It does not see home directories, other jobs or the pilot's process.
Jobs of a root pilot run as `nobody`, and read only what others may. Any other pilot's jobs have the rights of its account.
An image's job also sees the prefix of Apptainer; of a home, only Apptainer's own files, and `lib` if its helpers are there.

A sandbox's first process, `tess-sandbox`, starts the programs and holds no secret. When the pilot dies it kills them and exits, and if it is
killed itself the kernel kills the rest, so a killed pilot leaves no job running. An emptied sandbox waits 3 s for another job of the same user, and never
serves a second user. While it runs jobs, a pilot also builds one spare sandbox for the next user, and keeps it for at most 30 s.

Sandboxes share the machine's network, because many sites forbid network namespaces. Jobs can reach what any local user can, but for
what is barred. There is no limit on a job's processes or CPU beyond its lower priority.

A pilot builds a sandbox when it starts. Only the kernel's refusal, twice in a row, counts as a machine without namespaces. On any other
failure, such as a full disk or a used-up `user.max_user_namespaces`, the pilot exits 1. Each sandbox also takes one of the account's
`kernel.keys.maxkeys` (200 by default) if the pilot has a session keyring; a job that gets no sandbox is handed back. So is one whose
program cannot start because the machine is out of processes, memory or open files. Neither costs a try.

The matchmaker then binds only that user's jobs there. Keep no other token where that account can read it. With an ordinary site token such a pilot exits 1,
unless it has `--any-user`, which suits a grid whose users trust one another, or `--fallback-user USER`, to serve only one who may read that token. On such a machine `tess up` runs only the admin's jobs, unless it is given `--any-user` too.
Such jobs share no inputs, images and software do not run, and `tess grid` counts the pilot as unisolated.
They can reach a cloud's metadata service. A traced job's processes die with `tess-sandbox`, and the System V objects that it has made are removed when it ends.
An untraced job's objects stay, and if `tess-sandbox` is killed, the pilot, or the next in its folder, kills what is left of it.

### Limits

Memory is held by the kernel if the pilot is alone in a delegated version 2 control group, as under systemd's `Delegate=yes`.
Otherwise each sandbox is measured about as often as the rest of its memory could be filled, between 25 ms and 2 s apart; that
counts open memfds and System V segments too. On tmpfs the group's limit includes the job's disk, and the watch sees to its memory.
Disk, time and the number of processes are always watched. `--check` says which applies.
