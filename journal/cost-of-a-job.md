# What a trivial job costs

## The problem

Release 0.6 ran 806 jobs of `/bin/true` a second on 12 cores, where 0.5 had run 3,381. The aim is 4,000. [Tracing](tracing.md) ended the hold of 250 ms that had set that rate, and won part of it back.
The heavy night ends about 170 jobs a second, so this path does not bound a night.

## Where the time goes

10,000 jobs ran on four pilots of 16 slots, on 12 cores of a machine at a load of 50 to 130. Times there vary by half from run to run, so only shares are given.

| Part | Share of the CPU | Its largest pieces |
|---|---|---|
| The supervisor | 23% | Cloning, of which nearly half is the kernel compiling the filter |
| The program, and what the kernel charges to it | 19% | |
| The pilot | 18% | Talking to the supervisor, 19%; emptying folders, 7%; the upload, 7% |
| Three matchmakers | 17% | Calls from relays, 20%; applying the log, 17% |
| Three stores | 16% | Two HTTP requests and their commit; the log's tail, 7% |
| Relays | 7% | |

The profile is flat, and the whole is about one and a half times that of 0.5. No single change can double the rate.

## What was changed

| Change | Gain alone |
|---|---|
| One stream of gob for each sandbox. Each message had described and compiled its types again. | About 5% of all CPU, taking the program's own as the yardstick, in two runs of each |
| A pilot's news waits up to 3 ms for more, by how many attempts it holds. | None was seen on the busy machine, where requests bunch by themselves. An independent model tester's version of it gave release 0.6 a fifth more jobs on a quiet one. |
| A job with no steps or saves gives back its disk, but for its output's, once that is on its way. | Not measured alone. Before, a pilot that lent 25 GB could hold only 24 default jobs, running or uploading. |

## What is left

The aims of 4,000 jobs a second and 30 ms for `submit --wait` are not met. Reaching them would take fewer messages for each job, such as small outputs of many jobs in one upload, and a filter that is compiled once for a sandbox.

## On a quiet machine

Three runs in turn with release 0.6, on 12 cores, gave 1,438 jobs a second against 838, and 46 ms for `submit --wait` against 298. A job takes 7.5 ms of CPU in all, so those cores can give no more than 1,600.

A second profile, with the kernel, was as flat: supervisors 28%, matchmakers 22%, pilots 16%, stores 15%, the program 11%, relays 6%. Compiling the filter is 3%, and the sleeps of Go's monitor threads are 6%.
The matchmakers had one waste. A busy pilot repeats a report before it hears that it is settled, and each repeat logged a stay, which can change nothing for a finished attempt. That was a tenth of their profile, and is gone. Its gain in jobs a second was not measured alone.

`submit --wait` was not taken apart. It waits for three writes to the log and one to two stores, in a row, and `tess version` alone took 26 ms of CPU on the busy machine.

## A second round

The first finding was that **the 3,381 of release 0.5 came from another machine**, a Xeon. On the AMD EPYC virtual machines used since, where a context switch and a page fault cost more, 0.5 itself gives 1,931.
`taskset -c 0-11 tessbench jobs --jobs 10000` ran on a quiet one, three times for each build in turn. CPU is in ms a job.

| | Jobs a second | Pilot, supervisor and program | Matchmakers | Stores | Relays |
|---|---|---|---|---|---|
| Release 0.5 | 1,931 (1,892 to 2,054) | 2.96 | 0.99 | 1.09 | 0.51 |
| Release 0.6 | 851 (850 to 861) | 5.56 | 3.22 | 1.61 | 1.43 |
| Before this round (`c25c5c1c`) | 1,329 (1,246 to 1,330) | 4.89 | 1.41 | 1.41 | 0.53 |
| **After** (`8729a955`) | **1,614** (1,501 to 1,729) | 3.64 | 1.28 | 1.30 | 0.39 |

Profiles of 0.5 and `c25c5c1c`, on a busy machine, put three fifths of the difference in tracing. The supervisor switched 81 times a job where it had 29, and the kernel took 0.5 ms to compile the filter.
Most of those switches were not the tracer's. Go's monitor thread wakes every 70 µs while any thread is in a system call, and a tracer always is.

| Change | Gain alone |
|---|---|
| The monitor's timer gets 4 ms of slack, and the supervisor a third processor, so that nothing waits for the monitor. Only an isolated supervisor has the right to set that. | 77 switches a job became 35, and 1,397 jobs a second 1,807 |
| A thread that Go does not know holds the filter, and starts each program, which inherits it. It follows a list of system calls, as the child already did. | The program's own CPU fell from 1.48 to 1.28 ms. In jobs a second that was lost in the noise. |
| The kernel is asked how many System V objects there are, before three lists in `/proc` are read. | 172 µs a job became 49, in single profiles |
| A small heap may gather [24 MiB of garbage](cost-of-a-command.md). | 1,670 jobs a second became 1,807, with overlapping ranges |
| A busy pilot's news waits up to 6 ms, not 3. | Tried at 7.5 ms: a fifth less CPU in the relays, and a tenth in the matchmakers |

The launcher's assembly was tested on amd64, and for arm64 in an emulated machine with Linux 6.1. A site's own filter may kill just the thread that adds one, so the supervisor looks for that thread's end as it waits.
To give every thread the slack would need no right, but Go's scheduler also sleeps for 3 µs as it steals work. That was not built.

### Larger batches

These ran with 6,000 jobs after 1,000 had built the sandboxes, so they are faster than those above. Three runs of each in turn; the machine drifted by a tenth meanwhile.

| | Jobs a second | CPU, ms a job |
|---|---|---|
| `c25c5c1c` | 1,385 (1,379 to 1,540) | 7.95 |
| The first four changes | 1,807 (1,642 to 1,814) | 5.97 |
| And news waits up to 7.5 ms | 1,827 (1,751 to 1,976) | 5.86 |
| Or the leader's turns are at least 2 ms apart | 1,832 (1,580 to 1,979) | 5.85 |
| Or it has one batch in the log at a time, not 16 | 1,893 (1,830 to 1,925) | 5.71 |
| Or a relay makes one push at a time, not four | 1,973 (1,838 to 2,018) | 5.46 |
| Or a store's syncs are at least 4 ms apart | 1,900 (1,801 to 1,959) | 5.63 |
| News at 6 ms, turns and syncs together | 2,127 (1,942 to 2,134) | 4.95 |

Only the news was kept, since it delays nothing on a pilot that has had none lately. One push or batch at a time would add up to a round trip to each match, which loopback hides and 150 ms would not.
Spacing turns or syncs delays a lone job, and the next upload of a client that sends them one by one. Those are poor prices for a rate that is already nine times what the heavy night needs.

### What bounds it

**4,000 is missed.** It allows 3 ms a job, and the pilot, its supervisor and the program take 3.6 with no server counted. The profile is flat again, with no piece above 3%.
The supervisor's 35 switches are mostly the stops of the dynamic loader's opens and reads, which are the check itself. What is left over release 0.5 is that tracing, the log's tail on the stores, and a matchmaker that does more for each job. The regions' stocks did not stand out, and were not timed alone.

A new sandbox costs some tens of milliseconds more. Go makes a real `fork` for a new user namespace, after which the pilot faults on each page that it writes: a third of its CPU while it built 100. A small helper that only forks would save that, and was not built.

### Beside Slurm and HTCondor

Each had 64 slots on the same three cores of a busy machine, three times in turn, by `tessbench jobs` and the scripts in `peers`.
A first try, on the quiet machine, gave both peers 600 jobs and ran out of time, which HTCondor's rate here would explain.

| | Jobs | A second | From submission to start |
|---|---|---|---|
| tess (`6f611d30`) | 3,000 | 409 (307 to 510) | 55 ms (49 to 72) |
| Slurm 22.05 | 256 | 30 (30 to 31) | 1.9 s (1.8 to 2.0) |
| HTCondor | 128 | 8 (8 to 11) | 169 ms (168 to 210) |

So few jobs mostly time HTCondor's first claims, and our script may not get the best from it.
