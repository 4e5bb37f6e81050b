# Why tests of saves failed on two busy cores

## The problem

Several tests of saves, and the test of a pilot that drains, failed when the suite shared two cores with other work.

Busy loops started from the test's own shell broke none of them. Eight busy loops in sessions of their own broke eight tests, most by running out of their minute.
The difference is the kernel's automatic groups, which share the CPU by session first. The pilot [lowered its cells' sessions](cells.md) to nice 10, so each got a ninth of what any other session
got. That starved the job, and also the keeper, which must stop, wake and kill the program on time. On a shared machine a real job would have run out of `--time` in the same way.

## Options

| | Tests of saves, beside eight sessions on two cores | A replay of `reclaim-wave` at `--scale 0.15 --length 0.4` on two cores, at 130 s |
|---|---|---|
| Lower the session | 8 failed | 66 of 1,121 committed |
| **Leave it alone** | none failed | 287 |

One run each, on a machine with a load of 80 to 200. The lowering was meant to let a pilot renew its lease, but the pilot is a session too, and gets as much as any one job. Programs still run at
nice 10, which is what counts under a batch system's control groups. Not measured: a replay that saturates an otherwise quiet machine, where the servers now compete with jobs as equals.

Two tests also had races of their own. One script caught `SIGTERM` before it had read its state, and one test of a save on notice used an interval of 0.3 s, of which a program is owed 19 ms to answer.

A later run, at a load of about 300, found two more. One test timed eight saves by the wall clock; it now counts the program's own ticks. And the scripted relay told a pilot of new stores
only once, in answer to a call that the pilot had given up on while they started. A planted delay of 16 s reproduced that. It now repeats itself, as a real relay does.

## The drain

That failure did not come back in 32 runs beside up to 70 busy loops. Its eight seconds leave two narrow margins. Starting the pilot took about 2 of the 6 s before notice, and building the first cell
is part of that. And a job is killed one second before the end, after which the report waited for the lowered keeper and for the cell to be emptied. Emptying now comes after the report, which also matters for a real job
that leaves gigabytes behind.
