# A passing read error dropped a copy for good

**Found by** an independent model tester of half-dead nodes, by reading.

**How it showed.** In a test: reads failed for a while on both holders, and outputs whose bytes were whole stayed lost.

**Cause.** Any read error counted as damage, and a dropped copy was never read again. A rebuild of the index took a failed read for the end of a pack.

**Fix.** Nothing is dropped while the whole disk fails. A dropped copy that has not been replaced is read again, and taken back if it is whole; until its bytes are known to be wrong, readers are told "not now" and not "gone". A pack that a rebuild could not read is kept, and gone through again after each pass of the scrub. Until then its objects count as absent from that store.

**Test.** `TestAPassingReadErrorOnBothHoldersLosesNothing`, `TestACopyThatCouldNotBeReadIsTakenBack`, `TestAPackThatCouldNotBeReadAtARebuildIsGoneThroughAgain`.

**Cost.** A new kind of key in the index, which older releases ignore. Rereading takes at most a tenth of the time.
