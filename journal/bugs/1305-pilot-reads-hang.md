# 1305: a pilot whose reads hung kept its jobs

**Found by** an independent model tester of the core.

**How it showed.** Four jobs stayed running beside an idle, sound pilot.

**Cause.** The pilot's probe of its disk only wrote.

**Fix.** It also reads back, past the kernel's cache. A hang of only some files is not seen.

**Test.** `pilot.TestADiskThatHangsOnlyInReadsIsTrouble`.

**Cost.** Four small reads a lease.
