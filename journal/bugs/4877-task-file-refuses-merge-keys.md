# 4877: a task file refused `<<` in settings, and some keys with underscores

**Found by** an independent model tester of the clients.

**How it showed.** `<<: *defaults` under `env`, and `stay_up`, were refused.

**Cause.** Settings read their own nodes, and the keys were a list kept by hand.

**Fix.** The library resolves a mapping that has `<<`, and the keys come from the options' own names.

**Test.** `TestSettingsMayBeMergedFromOthers` and `TestATaskFileMeansWhatItSaysOrIsRefused`.

**Cost.** None.
