# A read of an input's last bytes excused a timeout

**Found by** an independent model tester of the clients.

**How it showed.** `curl --max-time 2 URL | wc -c` timed out, and the script then read the last 8 bytes as `N-`. It committed a count of 9,539,361 of 41,943,040.

**Cause.** The fix of 4736 took any later range that is open at its end for a repeat, wherever it began.

**Fix.** Such a range counts only if it begins within what had been sent. One for under 4 KiB at the end is taken for a trailer. A longer trailer that had been sent looks just like a resumed read. A later read of the whole input still counts, since a checksum looks just like a second try. That belongs to [202](202-timed-out-reads-kept.md).

**Test.** `TestAReaderThatSaysItHasTimedOutFailsItsJobAndOneThatHasEnoughDoesNot`.

**Cost.** A script that times out within an input's last 4 KiB, and resumes there, fails by name. The first form of this fix caused [4911](4911-twice-resumed-read-failed.md).
