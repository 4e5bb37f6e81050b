# 4478: an extension joins two samples though its `--meta` differs

**Found by** an independent model tester of the fixes to access and datasets.

**How it showed.** Signal with `xsec=1` was extended by background with `xsec=2`. The command said that they were one sample, and the merge added them up. 0.7.0 kept them apart, with `xsec=2` for both.

**Cause.** The fix of [3314](3314-extend-splits-merge.md).

**Fix.** An extension from a dataset of another name, or from none, is refused if its `--meta` would change a value of the old files. The message gives both ways on: a name of its own, or `--replace-meta`.
A total that grows is accepted, since that is how a second era is added. A total is known by its key, such as `sumw` or `nevents`; any other key costs only the refusal.
Keeping the samples apart was rejected, since the old files would still get the new cross section.

**Second fix.** A total is also refused if the new files' own dataset already has that much, since it then cannot count the old files too.

**That left it open** if the new files had no total before. Two samples, the second's total being larger, are then typed exactly as two eras are, and are joined, as the command prints.
Refusing every changed total was built and run. It failed the case of 3314, which adds a second era with `--meta sumw=4` as release 0.7 tells users to, so it was dropped.

**Third fix.** 0.9 does refuse every changed value, and the list of totals' names is gone. Nothing in the two commands differs, so only the user can say which is meant. A second era needs `--replace-meta`, which the refusal names.

**Test.** `TestAnExtensionDoesNotTakeAnotherSampleForMoreOfTheSame`. `TestAnExtensionDoesNotTakeAnotherSamplesTotalForTheSum`.

**Cost.** A flag and a field of the request. Correcting a value in an extension needs that flag.
