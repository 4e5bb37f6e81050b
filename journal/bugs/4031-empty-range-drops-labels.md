# 4031: a histogram lost its labels if the first range filled none

**Found by** an independent model tester of the clients.

**How it showed.** ee=500 and mumu=1000 came back as one bin of 1,500.

**Cause.** `TH1::Add` goes by number if its left side has no labels.

**Fix.** That of [3304](3304-profile-mixes-labels.md): `Add` is used only where the labels are equal.

**Test.** `test_labelled_bins_are_joined_by_label`, `test_labels_on_one_of_two_axes_outlast_an_empty_first_range`.

**Cost.** None more.
