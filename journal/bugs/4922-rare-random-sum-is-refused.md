# 4922: `tess.map` refused a rare random sum by chance

**Found by** an independent model tester of the fixes.

**How it showed.** Nine of ten maps that emulate prescales were refused.

**Cause.** The fix of [4812](4812-global-set-of-seen-events.md) took 14 zeros after one large number for a global set. A rare event with a large weight gives the same.

**Fix.** It now asks for what chance does not give: 14 times over, events with new numbers fill the number at their first call and not at their second.

**Test.** `test_a_large_weight_that_chance_has_given_only_to_the_jobs_own_call_is_accepted`.

**Cost.** A set that goes by anything but a column of events' numbers is not noticed.
