# 1285: an extra save signal overwrote a checkpoint

**Found by** an independent model tester of the fixes.

**How it showed.** After one pause of the caches, a job started again from nothing.

**Cause.** The attempt at [1244](1244-slow-starter-never-ends.md) signalled a program before it had read its state.

**Fix.** That attempt was undone.

**Test.** The tester's script passes again. The project has no test of a signal that is no longer sent.
