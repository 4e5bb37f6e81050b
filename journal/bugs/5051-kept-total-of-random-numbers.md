# A global total of random numbers counted events many times

**Found by** an independent model tester, among [fifty functions](../fifty-functions.md) and those that followed.

**How it showed.** A function added numbers from `default_rng()` to a global array, and returned that. The result was 9,966, where 1,900 was right. Release 0.8 had a test for this, which went with the trials of sums.

**Cause.** A job repeats a call that has changed a global, and looks for a steady step. It gave up if the call took a seed from the system, and other random numbers have no steady step.

**Fix.** The repeats get the seeds that the call took from the system. For other generators, the function is also called for no events, before and after a repeat, and a kept total shows as a change there. A function that has neither kind of seed and gives no answer for no events is not caught, unless it also keeps a count.

**Test.** `test_a_kept_total_of_random_numbers_is_refused_though_their_seed_is_the_systems`. The first half of the fix left its second kind wrong.

**Cost.** Two more repeats, only where a call changes a global and its repeat gives another answer.

**After 0.9.0.** The rest is caught by a rule that knows no generator (`leftovers.py`). The numbers that a repeat changes in globals, closures and attributes are made a million million times larger, and the call is made again. A total carries that into the answer, and a buffer that is overwritten does not.
Telling a random walk from noise over 200 repeats was considered, but a time that drifts with the machine's load looks the same. A total inside a compiled object, or a list that grows by a random length, still needs one of the older signs.
`test_a_kept_total_is_refused_whatever_its_numbers_come_from` tests it. It costs one more repeat, in the same rare case.
