# 3306: a counter that the function kept was counted again and again

**Found by** an independent model tester of whole analyses.

**How it showed.** 4,000 events gave 12,000, with no warning.

**Cause.** Each range's answer held all the earlier ones. The check at home repeated only a process's first call.

**Fix.** A [trial](2390-map-adds-constants.md) repeats one range, and the result is refused if a number grows 32 times running, with any `reduce`. A number that is first filled in a later range gets a trial then. Resetting the globals for each range was rejected, since caches and models rightly live there.

**Test.** `test_a_map_refuses_a_kept_counter_even_of_rare_events`, `test_what_is_kept_between_calls_is_named`.

**Cost.** That of the trials.
