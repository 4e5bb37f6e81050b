# An origin's drain passed a damaged copy of a file with a checksum

**Found by** an independent model tester of the operator's tools.

**How it showed.** The new origin's copy had the right size and wrong bytes. The check passed, and after the removal jobs failed for good.

**Cause.** Only files with no checksum were compared.

**Fix.** An origin that stays must show the catalogue's checksum, by its archive's word or by reading its copy.

**Test.** `TestADrainChecksACopyAgainstItsChecksum`.

**Cost.** Where the archive keeps no checksums, a drain reads those files too. `Archive.Hash` has a new field, and an origin of 0.7.0 that stays may fail such a drain until it is upgraded.
