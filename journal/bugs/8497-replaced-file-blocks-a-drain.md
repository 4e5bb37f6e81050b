# 8497: a file that was replaced by one of another size held up a drain for good

**Found by** an independent model tester. The fix of [8391](8391-drain-forgets-that-files-move.md) widened it; 0.9.0 has it only if tess had seen the file at the leaving origin.

**How it showed.** An archive moved to a second origin, where a file was replaced by a longer one. That origin's drain said that no origin shows the old file, and advised `tess admin forget`, which changed nothing.

**Cause.** `awayFrom` counted only a missing path as the answer that a leaver has no copy. `forget` passes over a path that is listed.

**Fix.** A leaver that shows a file of another size at the path, and reports no doubt of that listing, has answered too.

**Test.** `datasets.TestAFileThatWasReplacedByOneOfAnotherSizeHoldsUpNoDrain`, which also checks that the leaver is kept while it has the last copy.

**Cost.** None: the sizes come with a listing that was already made.
