# 1121: awkward used a class as its source has it

**Found by** an independent model tester of the fixes.

**How it showed.** A behavior ignored the caller's cut: 9,000 events for 5,000.

**Cause.** The fix of 502 imports a module, which registers its own class, and then only rebinds the name.

**Fix.** The user's entries in awkward's registry travel. A class that the import made gets the caller's values, or ones that fail when used.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with a behavior and a class that a package holds.

**Cost.** None.
