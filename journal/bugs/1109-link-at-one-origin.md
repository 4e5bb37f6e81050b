# 1109: a link at one origin dropped another's files

**Found by** an independent model tester of the fixes.

**How it showed.** A folder was a link at a lagging mirror and held other files elsewhere. The dataset lacked them.

**Cause.** The fix of 310 left out a path at all origins if it was an alias at one.

**Fix.** It is left out only if all its copies have one size and one hash. Otherwise the add is refused. It says how many names do not count.

**Test.** `datasets.TestALinkAtOneOriginHidesNoOtherBytes`.

**Cost.** If such copies cannot be hashed in 10 s, the user must name only one path to each file.
