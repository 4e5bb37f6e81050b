# 3328: one misspelt input failed its batch's other futures

**Found by** an independent model tester of whole analyses.

**How it showed.** A sound call raised its neighbour's error, and never ran.

**Cause.** They shared a task, which was refused.

**Fix.** A refused batch of calls with inputs is submitted again in halves.

**Test.** `test_a_misspelt_input_fails_only_its_own_call`.

**Cost.** At worst two submissions for each call.
