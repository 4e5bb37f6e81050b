# The replay: judging the grid from outside

Every later decision rests on this instrument, so it should believe as little of the product as it can, need no root, and run
unknown scenario folders on one machine.

## Shaping links

Network namespaces with `tc` need root, or user namespaces that a test machine may forbid. Limits inside the product would be the
product marking its own work. The grid already sends everything through one dialer that honours a CONNECT proxy, for supercomputers'
gateways, so each process gets the proxy under its own name. Neither alternative was built. The proxy and the rest of the replay take 0.6
to 0.8 cores for 400 busy slots.

Loopback's socket buffers hold seconds of a 1 MB/s link, which would hide the link from a sender. So the proxy asks for 4 kB segments and
a 32 kB window on limited connections.

A wrong guess: that caches could be warmed at full speed by lifting the proxy's limits. They kept to the operator's cap by themselves,
and the first replay sat warming for minutes. The caps are now applied after warming.

## What cannot be seen from outside

The links carry TLS, so they give bytes but not blocks. P4 therefore uses each origin's access log, and the links' counts check that the log
does not understate. Evictions cannot be seen at all, so `slot_wait_p99_s` errs high.

Slot time comes from the jobs, not the pilots. A job asks the replay for its own length over a Unix socket, which also keeps `compute_s`
from the grid, and reports each read and sleep there. That needed one correction: on a busy machine a killed job's socket closed up to
0.6 s after the kill, which looked like a lost save. Executions now end at the kill.

The first P4 check let any origin fault excuse two more fetches of any block around it. In `faults` that excused nearly everything. An
origin's fault now excuses only its own files' blocks that were then in flight.

## The job program's cost

A thousand jobs that exit and restart at every 1.2 s interval are 830 starts a second. CPU per job and interval, on a busy 32-core machine:

| Program | ms |
|---|---|
| 50 ms ticks of Go's timers; started from `init`, importing little | 13.0 to 13.9 |
| The same, off the main thread | 11.4 to 12.3 |
| One `select` for each step | 7.4 to 7.7 |

Each tick cost eight context switches. Raw `nanosleep` ticks hidden from the runtime with `entersyscall` crashed on a stack check, and were too
brittle to mend. Linux's `select` notes the time left when a process is stopped and waits for all of it afterwards, so a pause stops progress
more exactly than ticks would. A test holds that.

The remaining 6 ms is the start of a large Go binary: page faults, type tables and exit. Dropping `net` from the job's imports had already taken
an empty start from 7.5 to 4.6 ms, because Go initialises a package as soon as its imports are done. A separate small binary would be cheaper, but a
lone `tessbench` could not build it.

So the restarts had to go. `--save-signal` lets a program save without exiting, which real programs with a slow start need too. With it on nine
tasks in ten, and the pilot's own savings of the same hour, a replay of 400 busy slots fell from 7 to 9 cores to 5.3 to 6.

The tenth that still restarted then set the night's end whenever CPU was short: in one full-size run on a saturated machine, a 5.5 s job with 15 saves took
97 s, and the night ended at 187 s with 90% done at 91 s. That measures the machine, so it became `--exit-on-save`, which the CI night and the fault runs use.

## Ports

Ports picked because they were free were taken by outgoing connections before a late server started, in 5 of 30 runs on machines whose
ephemeral range begins at 16384. Each replay now listens on a loopback address of its own.

## The bound

The bound ignores where data lies, apart from data that is nowhere. A linear program over regions and files would be tighter, but was not built. The scenarios are
instead drawn so that the links have room to spare if they are used well, and slot time is what binds. What is left between the bound and a perfect schedule is
packing, the tail of the last jobs, and in `stampede` the time for the first files to land.
