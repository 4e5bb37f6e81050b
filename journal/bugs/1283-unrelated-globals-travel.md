# 1283: globals that only an unrelated function reads travelled

**Found by** an independent model tester of the fixes.

**How it showed.** `tess.map` uploaded a password (1284), and a script's `key=` was refused because of a time stamp.

**Cause.** The first fix of [1242](1242-hook-lacks-globals.md) sent the plain data that any function of a module's source names.

**Fix.** That part was undone, which leaves part of 1242 open. A module that the sent code holds as an object still brings all its plain data, as it did in 0.5.0.

**Test.** `test_what_only_another_function_reads_stays_at_home`.
