# What operators see

An independent model tester who ran a grid found no queue depth or site in Prometheus, no alert on a backup's age, no CPU time by site, and no container file.

## Queue depth

Summing the open tasks at each scrape would hold the lock under which the log is applied, for a time that grows with them. So each task keeps its part of a running sum, which changes when the task is saved.
The queue's random histories compare that sum with the disk. A scrape of the leader took 20 ms with some hundred jobs queued (one run) and 13 to 17 ms with 1M in one task (three runs), by `curl` on a busy machine.
There is no label for users, since that would be 4,000 series a state, and `/metrics` needs no token.

## A backup's age

| Option | Why, or why not |
|---|---|
| The leader notes each download in memory | An election forgets it, and a download onto a full disk would count. |
| The command writes a file for Prometheus's node exporter | It needs another program, and says nothing on a grid that never had a backup. |
| The command tells the leader after it has read the file back, and the time is logged | **Chosen.** It costs one write of the registry's state. |

The rule looks back ten minutes, so that an election does not end the alert and start its hour again.

## CPU time

Pilots have always reported it, so only the daily sums lacked it. A member of release 0.6 adds none, so members would have differed during an upgrade. A flag in each batch would have done, but the records' own format says
the same: it rises by a logged command at which such a member stops. Old logs therefore replay as before, and earlier days show 0.

The first version missed jobs that are cancelled or held, since those end with no report. The leader now logs their last figures. It loses those if it dies just then, and a lost pilot's last third of a lease is never known.

## Following the pages

The pages on back ends and releases were followed on real Slurm, HTCondor and a Kubernetes API server, with smaller pilots. Slurm's jobs were killed, a release was changed, and the pool and the API server were stopped. All 1,300 jobs that wrote an output had the right one.
Some 65 doubtful settings of factories and origins were tried. These were not refused with their line, and now are:

- `--array` among Slurm's options, which would start many pilots for each one counted; an option and its value in one item;
- ports over 65,535; token files that hold no token; a pod whose `spec` has no keys; EC2's credentials, endpoint and region;
- bad URLs and missing keys in the files for OAuth and Rucio.

What only the site's own system can judge, such as a partition, a ClassAd expression or a pod's field, is still found at the first submission, and `tess grid --check` quotes it.

## The container file

A base image would need a registry, and would have to be kept patched. The binary is static, so the image holds nothing else. The price is that the authorities' certificates must be mounted, and that it cannot run jobs.

## The exact rules in release 0.7

| Metric, after `tess_` | Labels | Value |
|---|---|---|
| `queue_jobs` | `state` | Jobs that are `waiting`, `running`, `held`, or `blocked` on other jobs |
| `queue_tasks` | | Tasks that have not ended |
| `site_pilots`, `site_cores`, `site_busy_cores` | `site`, `region` | Pilots that have joined, the cores that they lend, and those that jobs have taken |
| `site_problem`, `site_draining` | `site`, `region` | 1 while `tess grid` shows that |
| `region_stalled_cores` | `region` | Busy cores whose jobs wait for input |
| `region_link_bytes_per_second`, `region_link_capacity_bytes_per_second` | `region` | What the caches fetch, and the rate that the scheduler plans with, or 0 while that is unknown |
| `grid_problems` | `check` | What `tess grid --check` reports |
| `backup_timestamp_seconds` | | When the last backup was saved, or 0 |

With `metrics: 127.0.0.1:7446`, a factory serves these for Prometheus over plain HTTP. Each starts with `tess_factory_`, and has the labels `site` and `factory`.

| Metric | Value |
|---|---|
| `pilots`, `pilots_limit`, `pilots_wanted` | By `state`: pending, stuck, starting, joined or leaving. The most allowed. How many more have work. |
| `problem`, `failures` | 1 while it has a problem. Failed tries since a pilot joined. |
| `longest_wait_seconds`, `cycle_timestamp_seconds` | The age of the oldest pilot that has yet to join. When the last cycle ended. |
| `budget` | By `part`: limit, spent or set_aside. |

| Alert | Fires when |
|---|---|
| `TessBackupOld` | No backup has been saved for two days, or ever. One counts once `tess admin backup FILE` has written it and read it back; one made with `--dir` does not. The grid cannot know whether the file still exists. |
| `TessFactorySilent` | A factory that was scraped in the last day has ended no cycle for 15 minutes. |

Every server has `/healthz` on its port, over HTTPS. A store answers `/healthz/uploads` with 503 while its disk fails or no other store answers it. With `TESS_PROFILE=1` it also serves
`/debug/pprof/`, to anyone.

## A cache's metrics in release 0.7

Each name is `tess_cache_` followed by `origin_bytes_total`, `staged_bytes_total`, `store_bytes_total`, `region_bytes_total` (borrowed), `lent_bytes_total`, `served_bytes_total`,
`damaged_blocks_total`, `evicted_unasked_bytes_total`, `passed_bytes_total`, `flash_read_bytes_total`, `flash_written_bytes_total`, `serve_bytes_per_second`, `used_bytes`, `capacity_bytes`, `backlog_bytes` or `link_bytes_per_second`.
