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
inputs are fetched (c54133d). A spare cell kept ready was not built, since it would add a process to every idle pilot.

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
