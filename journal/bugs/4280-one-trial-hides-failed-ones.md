# 4280: one trial that ended hid all that had failed

**Found by** an independent model tester of the fixes, by reading.

**How it showed.** A function raised in every trial of a range with a candidate. A trial of another range had passed, so the result had no `Unchecked` warning. A delivered result never had one.

**Cause.** Results counted trials, and did not say what each had covered.

**Fix.** They name the numbers of each trial. A result is unchecked if it has added one that only failed trials had. A map with `deliver=` says so in its log too, since nobody may call `result()`. Failing such a map was rejected, since it is mostly sound.

**Test.** `test_one_trial_does_not_speak_for_numbers_that_only_a_failed_one_had`, `test_a_delivered_result_that_could_not_be_tried_says_so_in_its_log`.

**Cost.** A result holds the keys of its tried ranges once more.
