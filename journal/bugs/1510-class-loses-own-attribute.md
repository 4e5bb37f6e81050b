# 1510: a class with two bases lost its own attribute

**Found by** an independent model tester of the fixes.

**How it showed.** `TightMuon.pt` was 10 for 50.

**Cause.** cloudpickle leaves out an attribute that is the same object as a direct base's, though another base may come first.

**Fix.** Those attributes are sent too.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with an attribute that a base has too.

**Cost.** None.
