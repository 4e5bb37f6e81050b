# 4574: a line of 16 MiB was refused only after 40 s

**Found by** an independent model tester, as a lead.

**How it showed.** That. The limit of 32 MiB on a job's list of outputs was not stated either.

**Cause.** The line was searched from its start after each 4 KiB that was read.

**Fix.** Each part is searched once, and the page of limits has the other one.

**Test.** `TestALongLineIsReadOrRefused`. No test measures the time.

**Cost.** None.
