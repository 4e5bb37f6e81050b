# 4478: an extension joins two samples though its `--meta` differs

**Found by** an independent model tester of the fixes to access and datasets.

**How it showed.** Signal with `xsec=1` was extended by background with `xsec=2`. The command said that they were one sample, and the merge added them up. 0.7.0 kept them apart, with `xsec=2` for both.

**Cause.** The fix of [3314](3314-extend-splits-merge.md).

**Fix.** **Open.** A second era with a new sum of weights is typed in just the same way, and must be joined. Telling the two apart needs the user's word, and refusing both would refuse the manual's use.

**Test.** `TestAnExtendedDatasetStaysOneSample`, whose last part is expected to fail.

**Cost.** None.
