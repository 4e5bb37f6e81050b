# `tess down` on a copy of a folder stopped the original

**Found by** an independent model tester of the operators' tools, by reading.

**How it showed.** The test confirmed it.

**Cause.** Processes are found by their command lines, which name the original folder.

**Fix.** It refuses, and names the original, if that is another folder and is running.

**Test.** `TestDownOnACopyLeavesTheOriginalRunning`.

**Cost.** None in speed or format.
