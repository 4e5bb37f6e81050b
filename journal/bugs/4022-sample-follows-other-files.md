# 4022: a file's sample changed with the task's other files

**Found by** an independent model tester of the clients.

**How it showed.** Two samples of the same four files shared 2 of 40 events.

**Cause.** The number of stretches in a file went by the task's number of files.

**Fix.** It is always eight. One would be cheapest, but would not spread the sample of a few files.

**Test.** `test_a_files_sample_is_the_same_beside_other_files_and_is_warned_of_once`.

**Cost.** A sample of many files makes eight runs of each in place of one, and reads that many baskets. An [earlier measurement](../partial-results.md#samples) had 25 s for ten stretches, and 11 s for two. Most samples differ from those of 0.7.0.
