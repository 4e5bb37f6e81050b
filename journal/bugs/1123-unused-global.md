# 1123: a global that nothing used failed `tess.map`

**Found by** an independent model tester of the fixes.

**How it showed.** An object of a package that is only at home failed every job, and an RDataFrame crashed the caller.

**Cause.** The fix of 502 sent all of a module's globals.

**Fix.** Only those that the sent code names travel, or all of a module's if that code looks names up by reflection. The others fail by name if they are used all the same.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with an unused package and a computed name.

**Cost.** None.
