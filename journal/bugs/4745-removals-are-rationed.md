# Removing datasets that were never shared is rationed too

**Found by** an independent model tester of the fixes to access.

**How it showed.** After about 60 removals in a row, each `tess dataset rm` took 1 s, where it had taken 0.05 s.

**Cause.** The fix of [4611](4611-withdrawals-have-no-limit.md) has every removal wait its turn, though only that of a shared version can withdraw anything.

**Fix.** None. Nothing fails and no promise is broken, so we count it as a cost of that fix, and the changelog states the rate. Waiting only for a restricted version would end it.

**Test.** None.

**Cost.** As above.
