# P4 and P6 had exceptions that could be avoided

**Found by** an independent model tester, reading the promises beside their history.

**How it showed.** Both promises had gained exceptions after runs had failed.

**Cause.** Nobody had asked of each whether any system would need it.

**Fix.** [Each was taken in turn.](../promise-exceptions.md) Two were narrowed by the fix of [3610](3610-lead-lost-after-a-cut.md). What else could be avoided is open as bugs 1130, 803, 807 and 4431. The rest are argued to be needed, by reasoning alone.

**Test.** Those of 3610.

**Cost.** As for 3610.
