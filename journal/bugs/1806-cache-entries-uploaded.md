# 1806: what a cache held was uploaded

**Found by** a model developer, who reconstructed it from an unfinished fix. An independent model tester's report on the fixes of 1601 to 1609 was lost, and may have had it under another number.

**How it showed.** A login that a cached reader had once loaded went to the grid with the function's table.

**Cause.** The fix of 1607 sent every entry.

**Fix.** Caches start empty again.

**Test.** `test_what_no_sent_code_reads_is_not_uploaded`.

**Cost.** 1607 is open again.
