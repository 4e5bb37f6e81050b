# Long unsaved runs on reclaimable machines

## The problem

Two bugs stayed open for the same reason: the scheduler must choose a machine before it can know what the choice depends on.

- [801](bugs/801-unsaved-work.md): a job with no estimate starts on a reclaimable machine, and proves to take hours. A reclaim then cost its whole run.
- [1225](bugs/1225-pending-steady-pilots.md): a long job waited for as long as it would run, beside an idle reclaimable machine, for steady pilots that never started.

Any wait that mends one kind of case harms another that looks the same. Both notes were written before [two attempts could be live](racing-in-the-log.md).

## The options

| Option | Fault |
|---|---|
| Jobs of unknown length wait for steady machines | Every plain submission waits beside idle slots. It had been tried, and undone. |
| Stop the run after an hour, and move it | A job of 70 minutes loses an hour for certain, to avoid a risk of 2% on machines that last ten hours. |
| Only wait less for a factory | Behind an ordinary batch queue, hours of work are then at risk. |
| **Let it run, and race it on an idle steady machine** | Chosen. Its owner's share pays for both attempts. |

A run is **exposed** if it cannot save, its machine can be reclaimed, its owner named no site, and it has run or is expected to run an hour. That follows from the run itself, so a new leader needs no mark in the log.
The racer is an ordinary one: the first to finish commits, and it gives way to any waiting job. Factories of steady machines in a region that has the inputs count exposed runs as demand.

A job that cannot save now waits 20 leases for a factory's first steady pilot, counted from when the last one left if that is later. It then takes a slot that no other ready job wants.
While any steady machine in the grid fits it, however busy, it waits as before. P6's words are unchanged.

## What it gains

On a running grid with a lease of 3 s, a job with `--estimate 2h` beside pending steady pilots started after 60 s, where it would have waited two hours.
A job with no estimate was raced on a steady pilot after 170 s, and that attempt went on when the first pilot was killed.

The first such run showed what the unit tests had not. On an idle grid the job was raced as a straggler just before its hour, on another reclaimable machine, and a run has only one racer.
So any racer of a job that cannot save, on a reclaimable machine, now takes a steady one first.

## What is left

- The racer starts from nothing, so a reclaim still costs the first attempt's lead: an hour, and any wait for an idle steady slot.
- A racer never saves, so it cannot stand in for a job of hour-long steps or rare saves. Such a job still waits its own length for a factory.
