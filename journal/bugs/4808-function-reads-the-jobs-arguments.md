# 4808: a function read its job's arguments for the script's

**Found by** an independent model tester of the clients.

**How it showed.** `float(sys.argv[1])` was the job's number, so calls cut at 0, 1 and 2 for 25.

**Cause.** The job's own arguments stayed in `sys.argv`.

**Fix.** If sent code names `argv`, `parse_args` or `parse_known_args`, the job gets the session's arguments. They are not sent otherwise, since they may be private.

**Test.** `test_a_function_that_reads_the_arguments_has_the_sessions`.

**Cost.** They are then part of what a key or a reused step stands for.
