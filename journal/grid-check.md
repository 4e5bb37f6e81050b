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
