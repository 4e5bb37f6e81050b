# A downtime is the end of a pilot's time

## The problem

Only an admin could drain, only a whole site, and only now. A site with maintenance at six had to idle from noon, or lose what ran at six.

## Options

| Option | Verdict |
|---|---|
| Pilots read the downtime, and treat it as their `--lifetime` | It reuses the most, and works with no leader. But they exit, so a machine that was lent by hand would not come back, and pilots of 0.8 would ignore it. Not built. |
| **The leader shortens each pilot's deadline, and displaces what is left** | Chosen. The planner did not change: it already has deadlines, and displacing already costs no try. |

Jobs are displaced a lease and a half before the downtime, since a pilot gives a displaced job a lease to save. A relay that hands out its stock with no leader applies the same times, and moves nothing.
A job that states no `--time` is started until the last moment, as it is before a pilot's own end. One that cannot save then loses its work, though not a try.

The leader answers a pilot at once whenever it has a displacement for it, and the pilot asks again at once. For a whole site that would have been a busy loop of a minute, so it is repeated four times a lease.

A downtime is in the directory, so each change wakes every pilot, and a site's token can now cause that. A site may have 64. Nothing limits how often it changes them, other than revoking its token.

A model that tested it wrote `--from 18:00`, and the site was emptied at once: the flag shared its parser with `usage`, for which that is the last 18:00. It is now the next, and a date that has passed is refused.
The report also counted a drained site's empty cores as lent, and blamed them on "machines that fit". They now count only in `usage`.

## 5304: a job started after the drain had returned

The dispatcher took the drain from its node's copy of the directory, which comes by a long poll, after the admin's answer. It now reads sites' states from the log's own copy, which also covers a new leader.
The call returns once the loop has seen the change and every earlier binding at the site is logged. It waits up to 5 s more for their pilots to list them.
Without the fix, 21 of 30 drains in `TestNoJobStartsOnceADrainHasReturned` were followed by 1 to 4 starts. With it, none of 10 was.
