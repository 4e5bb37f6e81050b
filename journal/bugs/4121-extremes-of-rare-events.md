# 4121: extremes and constants of rare events were still added

**Found by** an independent model tester of the fixes.

**How it showed.** The highest of 19 candidates was 1,300 for 310.

**Cause.** The [trials](2390-map-adds-constants.md) needed the number in both parts of a range.

**Fix.** A trial also gives each event two to four times. A sum grows with that, so a number that stays within 5% in 32 rounds is refused. A function is excused if such a number does add up over halves, since it then drops repeated events.

**Test.** `test_what_is_no_sum_is_named`, `test_the_maximum_of_a_rare_selection_is_named`, `test_a_function_may_drop_repeated_events`.

**Cost.** About three more calls in a trial. A lone count of distinct rare events is refused too.
