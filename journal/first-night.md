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

`docs/machines.md` has the one run, on 20 machines. The plan was to go on to 100 and then 1,000. Four requests over 45 minutes, for
100, 100, 49 and 20 machines, found none free, so those runs and a repeat on the finished code are still to do.

What the run taught:

- The expected trouble was a link on which control messages wait behind data, since the one-machine replay exempts them. It did not come: the
  promises held, and failover took 0.72 s.
- The night took 1.61 times its bound, against 1.375 for the same folder in virtual time without the power cuts. The new region's slots
  stood idle from 15 s to about 110 s. Both runs used an early planner.
- Records that lie on a machine are lost with its power. The origins' access logs and the histories should be synced, or kept
  elsewhere, before a larger run is used to judge P4 or CPU.

For a run on 1,000: `generate ordeal --scale 5 --regions 7 --length 2 --data 0.25` should give a pilot to each machine, and keep the archive
near 12 GB. That is worked out, not tried.
