# The dispatcher's parts

**Problem.** `dispatch.reconciler` had 53 fields and 120 methods in 24 files, and called 49 methods of the scheduler. Any method could touch any field, and most planned features have to change it.

**Decision.** It keeps pilots, their leases and their attempts. The rest has owners.

| Part | Owns | Where a later feature goes |
|---|---|---|
| package `health` | Strikes and rests, troubles, stuck attempts, and how the stores stand. It has no clock and no scheduler. | Slow servers of any role are one more record. `SurveyStores` takes any list, so one for each region. |
| `generation` | The time, the directory, the turn's snapshot and the batches to the log | |
| `backlog` | What waits, as the scheduler knows it | A region's stock is taken from here. |
| `caches`, `pins` | Warmth, orders and evictions | |
| `sites` | Factories' offers, drains and sites' tags | |

Each part sees the scheduler through an interface of its own, and `scheduler.go` lists them all as events, decisions and questions.

## Options

- **One `Tell(event)` with a type switch** would make the interface three methods wide. It hides the same 49 cases in a switch, adds a type for each, and boxes a value for every heartbeat. It was not built.
- **Fewer, larger calls**, such as one for all that a cache has said, move the dispatcher's sequencing into the scheduler. The simulator and the scheduler's tests use the small calls, so both sets would stay.
- **Health as a type inside `dispatch`** could still reach the reconciler. As a package it cannot, and its tests need no scheduler.

So the scheduler has as many methods as before. The reconciler's own side has 23, and it still reaches ten more through its parts.

## Result

The reconciler has 61 methods, and 14 more from `generation`. The split cost 292 lines, in interfaces, types and the new package's boundary; the plan had hoped to save 200.
Sixteen scenarios in virtual time, with two seeds and with none or 70% of the work divisible, give the figures of release 0.6 in all 64 runs, but for CPU time and heap.
The simulator does not run the dispatcher, so that speaks only for the scheduler and the retry policy.
