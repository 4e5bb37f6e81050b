# 4682: an extension took `lumi_weight` for a total

**Found by** an independent model tester of the fixes.

**How it showed.** The old sample's weight of 0.02 became the new one's 7.5.

**Cause.** The fix of [4478](4478-extend-joins-despite-meta.md) matched any part of a key.

**Fix.** The whole key must name a total.

**Test.** `TestAnExtensionDoesNotTakeAnotherSampleForMoreOfTheSame`.

**Cost.** A total with an unusual name needs `--replace-meta`.
