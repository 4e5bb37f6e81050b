# A sound file was called corrupt if its checksum came at the second asking

**Found by** an independent model tester of the fixes for regions.

**How it showed.** The replica was set aside for having the adler32 00000001, and its jobs failed.

**Cause.** The fix of [3208](3208-checksum-skipped-after-an-error.md) asked again after the reading, but the reading computed no adler32 unless one was known.

**Fix.** It is computed for every file that has neither checksum nor hash.

**Test.** `TestASoundFileWhoseChecksumComesLateIsServed`.

**Cost.** One more sum in such a file's first reading, not measured.
