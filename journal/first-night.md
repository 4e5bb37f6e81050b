# Getting to the first night, and onto separate machines

## The first commit that does the main job

**`385ef23`.** On `tess up` it registers a dataset, takes a task, runs it through relays, caches and isolated pilots, and returns
verified outputs. The tests of `internal/e2e` had been written before it. Run against it for the first time, the 5,000 jobs under
faults, the cold crowd, `down` and `up`, login and the operator's guide all passed. One test hung.

## The one that hung

Every node is killed and restarted with an empty folder, in turn. Four jobs were then bound to the pilot that had died, and stayed there.
The dispatcher gave five leases to any pilot whose *relay* was silent, meaning to protect a region that is cut off. Here the
relay had died with the pilot, and its successor was in plain hearing. Since `2405c8d` the long grace needs the whole region to be silent, and a pilot
that starts again under its name ends the old lease at once. The test was not changed.

## Addresses for a local grid

A node must come back at the same address, so its port has to stay free while it is down.

| Option | Result |
|---|---|
| Let the kernel choose | Not tried: those ports are the ones that outgoing connections take. |
| Ports 10000 to 32000 on 127.0.0.1 | The guess was that outgoing ports start at 32768. On some machines they start at 16384, and 4 of 30 replays died of "address already in use". |
| Ports below 16384 on 127.0.0.1 | Not built: parallel tests would share 6,000 ports, and collide about once in 150 starts by our estimate. |
| **A random host of 127.0.0.0/8 for each grid** | No collision seen since. Addresses look odd, and an SSH tunnel must name the host. |

## Separate machines

[Another entry](machines.md#earlier-runs-of-release-04) has the runs on 79, 227 and 449 machines. Before them came one on 20, at `d46d789`: no violation, 1.61 times the bound with an early planner, and
a failover of 0.72 s. It lost an origin's access log with that machine's power, which is why logs now lie with the records.

Machines were the scarce thing. Seven requests over about three hours, for 100 down to 6, found none. The eighth got six, and that grid was grown in lots of 94, 201 and 328,
of which a fifth never started. A lot of 699 was refused.

| Guess | What happened |
|---|---|
| Control messages stuck behind data would break leases. | They did not, at any size. |
| Match latency can be read from a commit to the pilot's next binding. | That gave a median of 5.8 s. A pilot gets its next job while it uploads, so the binding comes *before* the commit. It is now timed from the program's end. |
| Leaving the paths between regions at 6.9 Mb/s when the links went to 15 would not matter. | The planner measures each source, but it kept the new region on lenders at 40% of its link for 40 s at a time, with nothing coming from the origins. The one-machine shaper has no such paths, so nothing had tested it. A rate for each pair of regions, or two sources at once, is the next thing to build. |
| A share can be started again after any power cut. | Not on a matchmaker's machine: the harness had not synced its own copy of the grid's files, and they came back as zeros. That run was lost, and the next, with the copy synced, passed. |
| The leader would be idle at 50 jobs a second. | It used about a core. The replay's users poll every task, which is the suspect; the profile that should have shown it was not taken. |

The rush at time 0 is not only one machine's trouble. With a machine for each pilot, jobs in one region still waited 12 to 16 s to start, and one of its caches' machines was saturated about as long.

## A rehearsal that went wrong usefully

While no machines were to be had, the same shares ran in eight network namespaces, with `tbf` on the links and a small program adding round trips. Another benchmark saturated the disk
meanwhile. Every promise held, but the matchmakers went through 80 terms and committed nothing for 70 s at a stretch. `bad-disks.md` has the fix.

## Connections

A 1,000-slot replay on a starved machine ran its proxy out of 20,000 files. A four-slot pilot held 26 connections, most of them to caches: every input of every starting job had dialled its own.

| Option | Result |
|---|---|
| Close idle connections after a time | Not built: the peak comes in the first seconds, before any is idle. |
| Fetch a job's inputs one at a time | Not built: it would slow jobs that fetch many small files over the link. |
| **One handshake at a time to each cache; whoever waits takes the first connection that is free** | 17 connections, in one run of 100 slots each. The cache's benchmarks did not move. |
