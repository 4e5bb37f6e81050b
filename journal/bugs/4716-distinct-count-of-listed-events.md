# 4716: a count of listed events' runs was added up

**Found by** an independent model tester of the fixes.

**How it showed.** 17 for 9.

**Cause.** A mend of [2390](2390-map-adds-constants.md) took any 1 from listed events for a count, and did not try it again.

**Fix.** It must also add up in eight splits of the real events, and later ranges are tried too.

**Test.** `test_a_count_of_listed_events_runs_is_tried_until_a_range_has_two`.

**Cost.** Up to six more trials for such a count.
