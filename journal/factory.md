# How a factory keeps its limits, and how full its pilots are

## Limits

A factory can be killed between asking for a pilot and hearing the answer. A batch system can acknowledge a job and forget it, or forget
one that is running. A cloud can list an instance minutes after starting it. Counting only what the back end lists passes the limit in
two of these cases, and counting only what was acknowledged leaks places in another.

So a pilot counts while any of three sources vouches for it: the back end's list, the matchmaker's leases, or a ledger entry, written
before the request, whose time to turn up has not run out. The factory chooses the names, so a lost ledger costs only the record of
spending. The budget works the same way: a pilot's whole cost is set aside first, so it holds even if the factory never comes back.

What real Slurm (22.05) taught:

- `SLURM_JOB_END_TIME` is not set there, so a pilot shortened by backfill would not know its end. The script asks Slurm. Asking with
  `squeue` failed in the test, because the submitter's `SQUEUE_PARTITION` is exported into the job; it now uses `scontrol`.
- `scancel ID` fails for a job that has just ended, and `scancel --name` does not.
- Run under `srun`, the pilot gets `SIGTERM` when a preemption's grace begins. The test holds it to that.

On EC2 the script carries no token, unlike on the other back ends. Jobs share the instance's network and so can read its user data.
The official SDK's EC2 package added 5 MB to the binary and about 100 CPU-seconds to a cold build (one run, on a busy machine).

## Idle pilots

The aim was slots 90% filled within three cycles, with pilots idle under 5% of their time. Filling was never the problem. Idling depends
on what is counted, so the report gives both: time in which a pilot has no job at all, and slot time with no job bound.

These are single runs of `stampede` (seed 1, `--scale 0.25 --length 0.5`) on a busy machine, while the scheduler was still changing:

| Change | No job at all | Slots with no job | Finish, s |
|---|---|---|---|
| Scheduler that binds cold jobs too | not measured | 6.5% | 185 |
| First planner, which binds only ready work | 5.8% | 17.2% | 135 |
| The same, serving the fullest pilots first | 7.9% | 17.5% | not recorded |
| Later planner; pilots leave after two idle cycles, not four | 2.7% | 7.2% | 92 |

The first row flatters: those slots were bound, and stalled on data for half of that time.

I guessed that ready work was being spread thinly over many pilots, and that filling the fullest first would let the others empty and
leave. It made no difference to slots, and more pilots came and went (142 against 121). It was one line, a sort of a region's offers by
free cores, and was not committed.

What remains is in pilots that are partly busy. Most have four slots, and a pilot cannot give back three of them while its last job runs.
That happens after each burst of ready data and at the end of the night. Starting fewer pilots for a burst would trade it against the
other aim, and against the time to finish, which matters more. The last row changes two things at once, so it does not say how much is due to each.

The figures in `docs/sites.md` are worse than that row: about 9% with no job at all. To save time I ran six replays at once, expecting each
to need three cores, and they saturated the machine. A pilot's start counts as idle, and in an earlier run it was already 40% of the time with
no job, so saturation is the likely cause. That is not shown: the aim of 5% has been met in one run only.
