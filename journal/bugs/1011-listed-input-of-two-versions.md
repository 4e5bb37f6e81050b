# A listed input came from the first of two named versions

**Found by** an independent model tester of the clients.

**How it showed** With `calib@1` in the file and `--dataset calib@2`, jobs read the old file.

**Cause** Versions of one name were excused from the check for differing files, which suits only the search of all uploads.

**Fix** Named datasets that differ on an input are refused, whatever their names.

**Test** `TestAnInputThatNamedVersionsDifferOnIsRefused`.

**Cost** None.
