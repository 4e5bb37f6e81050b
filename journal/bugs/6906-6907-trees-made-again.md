# 6906 and 6907: trees that were made and thrown away

**Found by** an independent model tester. An origin whose own disk was full read a file 62 times to send 18% of it (6906). Day hashing read each file that had no checksum and no mirror three times, where two are needed (6907).

**Causes.** A tree that could not be saved served only those who had waited for it. And the case for a faulty copy came before the case for a good one, without testing for a fault.

**Fix.** The last used trees that the disk has refused stay in memory (`origin/unsaved.go`). The two cases have changed places.

**Tests.** `TestATreeThatTheDiskRefusesIsNotMadeForEachRequest` and `TestATreeThatIsMadeAheadOfNeedIsKeptThoughNothingConfirmsItButASecondReading`.

**Cost.** Up to 1 GiB of memory while the disk is full, which covers half a terabyte of files in use. An origin still deletes no trees from its disk (5121).
