# `rm` of one job ruined its owner's dataset

- **Found by:** an independent model tester of the command line.
- **How it showed:** `tess rm T.1` removed a file of a dataset made of T's outputs, warned afterwards, and no task could run over that dataset again.
- **Cause:** The check refused only a removal that emptied the dataset, or touched another user's.
- **Fix:** Any removal that takes a file from a dataset needs `--force`.
- **Test:** The subtest on removal in userapi's `lineage_test.go`.
- **Cost:** Scripts that removed such jobs must add `--force`.
