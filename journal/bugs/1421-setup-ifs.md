# 1421: a `pilot.setup` that left IFS changed stopped the site

**Found by** an independent model tester of the fixes.

**How it showed.** With `pilot.time` set, every pilot died of a shell's syntax error.

**Cause.** The fix of 905 read the uptime after the setup, with the setup's IFS.

**Fix.** Each `read` sets its own IFS.

**Test.** `backend.TestASetupMayLeaveIFSChanged`.

**Cost.** None.
