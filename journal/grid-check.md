# What `tess grid --check` may rest on

## The problem

An operator replaces one server, waits for the check, and replaces the next. Done with no pause, that lost 1,999 of 6,000 outputs,
and the check passed before and after. It judged by the last periodic report of each server, and three things were wrong with that:

- A report outlives its process by five seconds. A store or a voter that is killed, emptied and started within that time is never seen down.
- "No single copies" was a store's starting value, and stayed so until it noticed that a peer had restarted. Unknown passed for healthy.
- Stores count what they hold. What none holds is counted by nobody.

## Options

| Option | Why not, or why |
|---|---|
| Fail for a fixed time after any restart | No time is right: 6,000 outputs took 5 s to repair, and a real store takes hours. |
| Put a run's id in each report | The last report of a killed run still looks current until the next run speaks. |
| Log each object's stores | Repair traffic on the log, and a rolled-back disk still has to be found by asking. |
| **Ask the stores and voters when the check runs** | Built. One round trip, and the answer can only be from the present run. |

Each store says under which generations of its peers it last counted all its copies. The check passes only if those are the generations that
the peers gave in the same poll. Each matchmaker says whether it votes; Raft's own progress table remembers a dead process for an election timeout.
Relays and caches need not be reachable from the matchmakers, so for them the check waits for a report made after it began, up to a second.

Lost outputs can only be found from the log, by asking the stores about every committed one. Doing so after each election would make a rolling restart
of five matchmakers read the list five times. But if at most one store has changed since every object had two copies, nothing can be lost. So the leader
leaves with the stores the generations under which all was well, and any leader reads the list only when two differ. The stores keep that
in memory: if they all forget it, they have all restarted.

Stores of the first release say nothing of their surveys. While one is in the grid, the leader reads the list at each change and counts the copies itself.

## Found on the way

- A small upload goes to the second store while the first still syncs it. If the second was emptied meanwhile, the first could report a clean survey and then hand out
  a receipt for the lost copy. It now makes the copy again if a survey began during the upload.
- An output can commit after both its stores were emptied, on receipts that a pilot was holding. So the list is read once more, two leases later.
- With five matchmakers, one missing vote leaves a margin, and the check passed. The guide's next step would have used the margin up. A missing vote now fails it.

## Result

The same steps: the check passes 5.1 s after the first store returns empty, and all 6,000 outputs are there after the second. With all three emptied at once it names the task and its jobs.

## The exact rules in release 0.7

`tess grid` shows regions, sites and servers. `tess grid --check` exits 1, with reasons, if the quorum has no margin, a matchmaker
does not vote, an output is lost or not known to have its copies, its copies are at one site though there is another, a store's disk fails or hangs, nothing commits though jobs are due to, a store is 90% full and the others lack room, a site is failing, a site has pilots and its region has no cache or no relay that is staying, a certificate expires within two
weeks, or a server reports trouble or is down with none to take its place. It only warns if the stores could not absorb the loss of one, or users are held for room. It has the stores read their copies. Prometheus has an alert for each problem.

### Changing servers

| To | Do |
|---|---|
| Restart or upgrade | One server at a time, waiting for `tess grid --check` to pass in between: matchmakers, stores, origins, caches and relays, then factories and pilots. Running jobs go on. Read the changelog first. `tess version` prints a binary's release, and `tess grid` each server's and site's. |
| Add | Issue a token and start it. |
| Move | Start it with its folder at the new address. |
| Bring back an old folder | Stop its successor, issue a new token of its name, and start it with that and the old folder. At the successor's address, the successor's token will do too. A matchmaker needs an empty folder. |
| Replace a store's disk that still works | Wait for `tess grid --check --deep` to pass, then go on as for a lost one. Retiring it is safer, since it never leaves an output with one copy. |
| Replace a lost disk or machine | Start it with an empty folder and its token, or a new token of the same name. After a key is retired, only a new one will do. A replaced folder comes back only with a new token while its successor is stopped, or at its successor's address. |
| Retire | `tess admin node drain NAME`, wait for `tess grid --check` to pass, then `tess admin node remove NAME`. `node resume` undoes a drain. A cache or store first hands over its jobs' saves. A store must leave two others. One that is down can be removed once they have repaired its outputs, which begins after two leases. A draining matchmaker gives up the lead, and votes until it is removed. |

Pilots of a site that `grid.yaml` no longer lists finish their jobs and get no more. Those of a site that has moved to another region finish and leave.
