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

## The exact rules in release 0.7

### HTCondor

`tess factory --config site.yaml --dry-run` prints the submit file. It requests the pilot's cores, memory and GPUs, and 1.25 times its disk. It limits the job to `pilot.time`, and asks
for `pilot.notice` in which to vacate. A pilot's output comes back to the factory's `dir` when it ends, so a failure is quoted in `tess grid`.

The script holds the site's token unless `pilot.token_file` is set. It lies in `dir`, closed to other accounts, while its job is queued. The worker's copy deletes itself.

| A pilot that is | Is |
|---|---|
| Held before it joins | The site's problem at once, with HTCondor's reason. It is replaced after `join_within`. |
| Held or evicted after it has joined | Removed. Its jobs go on elsewhere, and lose no try. |
| Idle | Left to wait. After `start_within` with none running, it is the site's problem. |

Pilots are then grid-universe jobs, which also carry the `xcount`, `maxMemory` and `maxWallTime` that an entrypoint's routes read. `token_file` holds a SciToken, which you must keep renewed.
For a proxy, add `x509userproxy = FILE` to `submit`. A line there replaces the factory's own, so it can also name another `grid_resource`.

An entrypoint that does not answer is the site's problem. Its pilots keep their places under the limits until it returns, since they may still be running.

### EC2

This factory uses the official SDK, and has been **tested only against a mock** on loopback. `credentials` is a file with an access key and a secret key. Only `credentials: sdk` searches the SDK's usual places.

Each pilot is a one-time spot instance that watches for its interruption notice. It powers off, and so terminates, when its pilot ends or `pilot.time` is up.
The image needs the token file, which `pilot.setup` may fetch, and `tess` unless pilots bring themselves. The token is never put in the user data. The pilot keeps its jobs from the metadata service, and so from the instance's role.
The image needs Linux 5.6 for that, and without it the instance powers off. Jobs that are not isolated keep the pilot's account, and are not kept out.

| Matter | Rule |
|---|---|
| Fleets | With `instance_types` or `subnets`, EC2 chooses among all their pairs by price and spare capacity. Every type must have what `pilot` lends. A fleet needs a `launch_template`, whose default version holds the security groups and terminates instances at shutdown. |
| One type | `instance_type`, with an optional `subnet` and `security_groups`, needs no template. |
| `pilot.disk` | The root volume of `image` is enlarged by 1.25 times this, which needs `ec2:DescribeImages`. With `pilot.scratch`, or with the image named only in the template, the volumes are left as they are. |
| `pilot_hour` | It is the most that is bid, so the budget holds. AWS takes an instance back when the spot price passes its bid, so give the dearest type's on-demand price for the fewest interruptions. |
| `egress_per_gb` | All that an instance's network cards send is charged to the budget, each cycle. If your stores or caches are in the same zone, give a price that allows for that. Pilots of release 0.6 report nothing. |

Traffic cannot be set aside beforehand. When it and the time used so far reach the limit, every pilot gets notice. So the limit can be passed by about a cycle's traffic and the last saves, and by what is sent while the factory or the grid is down.

One call starts up to 200 instances, each of which asks cloud-init for the end of its name. A call that EC2 throttles is
made again in the next cycle, and is no failure of the site's. One that it refuses, as for lack of capacity, is a failure and costs nothing. If any try of it failed in another way, its instances count as running until
listings can no longer lag, which is five minutes, and are stopped if they turn up.

### Kubernetes

| Key | Meaning |
|---|---|
| `server`, `ca_file`, `token_file` | In the cluster, `https://kubernetes.default.svc`, and `ca.crt` and `token` in `/var/run/secrets/kubernetes.io/serviceaccount`. The token is read for each call, so it may be rotated. A kubeconfig is not read. |
| `image` | The system that jobs see. It needs `sh`, and the tools to fetch tess unless `pilot.program` names it there. |
| `pod`, `container` | Merged into the pod and into its container. Objects are merged, lists are joined, and `null` removes a key. The API server refuses an unknown field, which `tess grid` then quotes. |

A pod requests the pilot's cores, memory and `nvidia.com/gpu`, and 1.25 times its disk. It works in an `emptyDir` at `/tmp`. Its grace period is `pilot.notice`. It is never restarted, and the factory deletes it once it has ended.
The site's token is in a secret that the factory writes, and pods get no token of the cluster's.

Sandboxes make namespaces and mount `/proc`. So a pod has a user namespace (`hostUsers: false`), an unmasked `/proc`, and no seccomp or AppArmor profile, and its namespace must allow that. It is not privileged.
Where that is forbidden, serve one user with `pod: {spec: {hostUsers: null}}` and `container: {securityContext: null}`.

| When | `tess grid --check` and `tess why` name the site |
|---|---|
| An image cannot be pulled, or a container cannot be made | At once. The pod is replaced after `join_within`. |
| A quota or a policy refuses pods, or they fail before they join | At the second try, with the refusal or the end of the pod's output. |
| Pods cannot be scheduled | After `start_within` with none running, since an autoscaler may be adding nodes. |

### Slurm

Each pilot is a one-node job that runs `tess pilot` as a step, so it hears of a preemption when the grace time begins. Set
`pilot.notice` to the shorter of `GraceTime` and `KillWait`. With `min_time`, backfill may shorten the job; the pilot asks Slurm
for its end and leaves before it. `options` adds arguments to `sbatch`, and a `--clusters` there also holds for listing and stopping. `--array` is refused, since it would pass the limits.
`pilot.disk` becomes `--tmp` if the partition's nodes declare a `TmpDisk`.

A pilot that Slurm holds for a reason which waiting will not cure, such as `PartitionTimeLimit` or a used-up allocation, is the site's problem in `tess grid`.
It is replaced after `join_within`, unless backfill may yet shorten it, and in any case when the factory restarts.

| Matter | Rule |
|---|---|
| Nodes | A job asks for a range, from the fewest up to as many as have work, and Slurm gives it as many as it can. Work for one node is enough to ask for the fewest. A waiting job counts against the limits with the most that it may get. |
| Time | With `min_time`, the factory reads the idle nodes from `sinfo`, and the planned starts on them from `squeue`. It takes the hole with the most node-hours, and asks for at least its length, less three minutes. Without that, Slurm 22.05 and some later releases would give a backfilled job only `min_time`. |
| No hole | If it sees none, as where Slurm hides others' jobs, the job waits for any of `min_time` or longer. One that has missed its hole by three minutes is replaced by such a job. |
| Idle nodes | Slurm takes a job's nodes back only together, so its pilots stay for as long as any has work. All leave once none has had any for `pilot.idle`. They agree on that through `dir`, with or without the factory. |
| A bad node | The job goes on without it. Its pilot is not started again. |
| Lowered limits | Whole jobs are cancelled, the newest first. Their pilots get notice. |

A shared budget starts nothing here until it grants the fewest nodes at once.

## ARC

The back end speaks version 1.0 of the REST interface. It was checked against excerpts of the specification and the server's source in 6.17 and, in part, 7, and run against Debian's 6.17 on loopback, with a mock of an OAuth provider.
ARC 7, a real proxy certificate and a real batch system behind ARC are untried. HTCondor's grid universe can reach ARC too, but would have needed a schedd beside each factory.

| What the server does | So the back end |
|---|---|
| Its JSON writes a list of one as no list. | Speaks XML. |
| It lists ids, of every job of the identity. | Looks each new id up once. A file of ids would have missed a job whose submission was cut off. |
| A job's state comes from a file that is rewritten once a minute at best. | Learns of ends from the list's `state` filter, which is fresh. I saw this only when the first test stalled. |
| Until that file exists, a queued job is `RUNNING`. | Counts it as pending, or `join_within` would stop pilots that only wait. |
| It keeps descriptions. | Uploads the script, which has the site's token. |

The `fork` back end signals only its own wrapper when a job is killed, so the pilot got no notice. `peers/arc.sh` has it signal the whole job, as a batch system does.
