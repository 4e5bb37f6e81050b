# 3314: an extension split a dataset's merge in two

**Found by** an independent model tester of the clients.

**How it showed.** After the manual's `--extend`, `{dataset}` was `early` or `late`, and `total/0` had only the old events.

**Cause.** Outputs keep the name of the dataset that they come from, and a dataset with several such names keeps them apart.

**Fix.** When a dataset of one sample is extended, each new task of one sample takes that sample's name, unless its metadata differs. The command says which happened.
Refusing the extension as ambiguous was rejected, since it is the manual's own example. Joining every dataset of several tasks was rejected too: signal and background in one command must stay apart.

**Test.** `TestAnExtendedDatasetStaysOneSample`.

**Cost.** Who used `--extend` to collect different samples with no metadata must now name them in one command. Versions that exist do not change.
