# Software with two paths failed at a site that showed the link

**Found by** an independent model tester of the fixes.

**How it showed.** Every job failed if the pilot had a `--mount` of the disk that held the link.

**Cause.** The fix of 4353 shows software twice. The site's link led both paths to one place, which was refused as an overlap.

**Fix.** A path that leads to where the same folder is already shown needs no mount.

**Test.** `TestSoftwareHasBothItsPathsWhateverTheSiteShowsOfThem`.

**Cost.** None.
