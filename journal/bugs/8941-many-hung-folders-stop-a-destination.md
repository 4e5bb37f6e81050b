# 8941: many hung folders stop deliveries to the sound ones beside them

**Found by** an independent model tester of the fix of [8860](8860-8861-one-hung-file-took-a-destination.md). It is open.

**How it showed.** One output of each of 135 tasks hung, each in its own folder at a destination's top, with `transfers: 64`. An output for a sound disk beside them, submitted 80 s later, was refused with "earlier writes to lustre hang" in two runs of two.
It arrived at once without the hang. Release 0.9.0 delivered it after 57 s, in one run.

**Cause.** Each folder leaves its siblings an eighth of what is free, rounded down, so enough siblings take every place (`courier/admit.go`). By that arithmetic, the default of 8 transfers needs 72 tasks with one hung output each, or about nine with many.
Release 0.9.0 had no such bound, and paid with threads without limit (7007).

**A delay that 0.9.0 has too.** The leader's turns at a store and destination are one pool (`delivery/lines.go`), and a hung order keeps its turn until it is given up. With 100 hung tasks and `transfers: 32`, a sound output of the same user waited more than 65 s in both.

**Why it is open.** It was found too late to change. Undoing the fix of 8860 would be worse, since one hung output then stops the destination.

**Test.** `known-issues/stores/8941-many-hung-folders-stop-destination.py`.
