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
