# 4875: two variations had one name

**Found by** an independent model tester of the clients.

**How it showed.** With values like `x b=y` in `each=`, `results()` blamed a missing `reduce_id`, and `partials()` would drop one.

**Cause.** Names join labels with spaces.

**Fix.** If two would be alike, all values are quoted.

**Test.** `test_variations_whose_names_would_look_alike_have_a_result_each`.

**Cost.** None.
