# 4282: two kinds of false friend still passed

**Found by** independent model testers of the fixes, by reading.

**How it showed.** A friend whose events near 1,000,000,000 were in another order passed. So did the score of `b.pool.root.1` beside the skim of `a.pool.root.1`.

**Cause.** Event numbers were compared in 32 bits, and an input's name lost only its last extension.

**Fix.** The numbers are compared in 64 bits, unless one file has them rounded. A name may lose any of its extensions, as long as no other input of the job then has the same.

**Test.** `rootfile.TestLargeEventNumbersAreComparedExactly`, `friends.TestOutputsAreTracedToInputsWithSeveralExtensions`.

**Cost.** None.
