# 4576: a list's total became a file of the dataset

**Found by** a model developer, with variants of sample files.

**How it showed.** A last line `Total` with a size was added, and would have failed its job.

**Cause.** Lists with sizes are taken on trust.

**Fix.** A last line of that name whose size is the sum of the others is refused.

**Test.** `TestATotalIsNotTakenForAFile`.

**Cost.** None.
