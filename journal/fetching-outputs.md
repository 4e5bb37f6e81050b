# Fetching many jobs' outputs

## The problem

Timing every command on a task of 100,000 jobs showed one far behind the rest. `tess jobs` took 1 s and `tess get` 8 s, but
`tess logs TASK` had printed 10,800 jobs after 10 s, so it needed about 90 s. It made two requests a job, one after the other.
All figures on this page come from a 32-core machine that was busy with other work (load 50 to 100).

`logs` now reads both streams in one request and shares `get`'s pipeline, which fetches ahead and delivers in job order.
The same task took 12.5 s (233e5b3).

## How far ahead

Loopback hid the next limit. Through a proxy that adds a 100 ms round trip, as between a physicist and the central stores, `get`
could not pass 320 jobs a second, because it had 32 requests in flight. Three runs each:

| In flight | 4,000 jobs of a few bytes | 100 jobs, 90 of 2 MB and 10 of 40 MB |
|---|---|---|
| 32, whatever their size; up to 2,048 finished ones may wait their turn (df20d56) | 13.6 to 13.7 s | 1.3 to 1.6 s |
| 128 small or 16 large; a job keeps its place until its turn | 4.2 to 4.5 s | 2.5 to 2.6 s |
| **128 small or 32 large, likewise** (b9fd030) | 4.1 to 4.2 s | 1.6 to 1.9 s |

The second row was a wrong guess, and was not committed: I expected 16 large transfers to be plenty, but each still pays its round
trips. The third is 3.3 times faster on small outputs and about a fifth slower on the mixed ones, probably because a large output
at the head now holds up the places behind it. That was kept, since the same rule bounds the memory of logs that wait to be printed.

Not built: a request for many objects at once. It would take the round trips away, but needs a second read protocol on the stores.

## Resuming

A second `get` asks for each job's manifest again and hashes the files that are there, so it makes as many requests as the
first. Trusting a local record instead would miss a file that was edited or cut short since.

## The exact rules in release 0.7

`tess get TASK DIR` fetches and verifies each committed job's outputs into `DIR/JOB/`. It exits 1 on an incomplete task unless
`--partial`; so it does, after fetching the rest, if some outputs have been removed or lost. Run it again to resume: a file gets its name only when it is whole, and files that are already right are not fetched.
A folder that holds another task is refused. So is one in which files of a job's earlier result would stay, if the job has committed again since a restore. `--glob G`, which may repeat, fetches only the files whose name, last element or folder fits.
