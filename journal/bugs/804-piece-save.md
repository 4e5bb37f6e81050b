# A resumed piece did not store its save again

**Found by** an independent model tester of steps and pieces.
**How it showed.** A piece resumed in another region, the first lost its disks, and after one more reclaim its saved steps ran again.
**Cause.** The copy was filed without the piece's number, so the caches refused it.
**Fix.** It has the number.
**Test.** `TestAResumedPieceStoresItsSaveAgainAsItsOwn`.
**Cost.** None.
