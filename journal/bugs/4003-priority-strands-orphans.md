# Changing a task's priority stranded a dead region's jobs

**Found by** an independent model tester of the core.

**How it showed.** Thirty leases after slots came free, the jobs were still shown as running on the dead pilot.

**Cause.** Reading a task afresh finds only the jobs that wait in the log. Those of silent pilots are live there, and were offered only once.

**Fix.** Whenever a task is opened, its orphans are offered again.

**Test.** `TestADeadPilotsJobIsStillOfferedAfterItsTaskIsReadAfresh`.

**Cost.** None.
