# Back ends for the sites that had none

A study of operating 0.6.0 on 40 sites found that about half had no back end, that none could lend a GPU, and that a site whose pilots were all held looked healthy:
with a real HTCondor pool, `grid --check` said `ok` and `why` blamed tags.

## A site that never starts a pilot

| Option | Against |
|---|---|
| Add the missing words to the list of Slurm's lasting reasons | Needed, for a prompt answer, but the list will be short again. HTCondor and Kubernetes give the same reason for a busy pool and for a request that fits nothing. |
| Replace any pilot that has waited long | It throws away the place in the queue, at exactly the sites where that is worth most. |
| **Report it, and leave it** | Chosen: no pilot runs, and one has waited six hours. The back end's reason is quoted and never matched. Six hours is a guess. |

`why` also says at once that pilots have been asked for. A second hole showed while writing this: the policy looked for stuck pilots only among those that had yet to join.
HTCondor holds a *running* job that passes its memory, and that pilot would have kept its place under the limit for ever.

## HTCondor

An entrypoint is reached through the grid universe of a local schedd. The other way, `condor_submit -remote -spool`, needs no daemon, but the factory would have to fetch logs and clear the remote queue itself. It was not built.
The router's default configuration overwrites `RequestMemory` with `maxMemory`, or else 2000, so a plain `request_memory` would have given every pilot 2 GB.

The test pool cost more time than the back end. No job matched, since the slot lacked `HasFileTransfer`. I blamed Java's probe, then the hibernation plug-in. The cause was that `condor_starter -classad`
crashes in the unpacked 23.9 when URL transfers are on. The night's peer already had that setting, so both now read one file.

## Kubernetes

The back end makes four calls, so it has a client of 100 lines and no new module. I did not time `client-go`; the EC2 SDK had added about 100 CPU-seconds to a cold build. The price is that no kubeconfig is read.
Pods are bare. A Job is accepted even when a quota refuses its pod, which would have been another silent wait. The end of a failed pod's output comes with its status, so no call has to reach a kubelet that may be dead.
The real API server refused one combination that a mock would have taken: an unmasked `/proc` without a user namespace.
No container runtime was at hand. In one trial under `unshare`, as process 1 of a user namespace, a pilot isolated its job, kept the token's mount from it, and left on `SIGTERM`.

## Supercomputers

My guess was that the factory need read no holes: ask for a range of nodes and a least time, and Slurm fits the job when it starts it, with no race. Real Slurm 22.05.8 showed that half of that was wrong.
The hole was 5 of 6 nodes for 30 minutes, and the job asked for 2 to 6 nodes and 10 to 60 minutes. Each row is one run.

| Request | Got | Node-minutes, of 150 |
|---|---|---|
| The ranges, with `--ntasks-per-node=1` | 2 nodes, 10 min | 20 |
| The ranges alone | 5 nodes, 10 min | 50 |
| **That, with the least time raised to the hole's** | 5 nodes, 26 min | 130 |

The second row is a bug of Slurm's, which its changelog for 25.05 lists as fixed. So the factory leaves the nodes to Slurm, and reads the length. A job that was sized for a hole carries its expiry in its name, so a restarted factory knows it.
After a miss the factory sizes no job until a pilot joins, since holes that it can see may be closed to its account, and it would otherwise never keep a place in the queue.

A node cannot be given back alone. If pilots left one by one, a single busy node would hold hundreds of empty ones until the time limit.

| Rule for idle nodes | Against |
|---|---|
| Never leave before the limit | An orphaned job burns its whole allocation. |
| The factory cancels a job when most of its pilots have gone | One job that cannot save, on eight nodes, is restarted for ever. |
| **Stay while any has work, told through a shared file** | It needs the shared folder, which the logs need already. |

## Disks, GPUs and money

Always sending `--tmp` would have stopped sites that work today, since a node's `TmpDisk` is 0 unless somebody has written it down. So the factory asks `sinfo` first.

A factory of GPUs would have had pilots started for any job that fitted. It is now wanted only for jobs that need a device, and is left out when the other jobs are shared among factories.

AWS advises against a maximum price. It stays, because the budget's promise rests on it, and a bid at the on-demand price is as good as none. A fleet's instances come from several pools, so I did not trust their launch indexes to differ.
They are named for their ids, and take over the places that the ledger kept before the call.

Traffic could have been counted from committed outputs, which the leader knows. That misses saves, parts, lost races and whatever a job sends itself. The machine's own counter misses none, but cannot tell where the bytes went.
It errs on the side of the budget. Stopping pilots as soon as traffic ate into what was set aside would have killed one after each refill near the limit, so they are stopped only when the money is really gone.

## How fast they ask

One run each, side by side on loopback, on 32 cores that were already busy. A factory asked for 1,000 pilots that could not start.

| | To ask for all | A dry run, which lists them |
|---|---|---|
| Kubernetes 1.34 | 7.9 s | 0.18 s |
| HTCondor 23.9 | 22 s | 0.11 s |

Both fit in a cycle of 30 s, so HTCondor's pilots are not batched into clusters, and Kubernetes is listed and not watched.
