# A pilot that started again in its empty `--dir` was not hidden

**Found by** an independent model tester of the fixes.

**How it showed.** A running job read a private job of a sibling pilot that had been restarted.

**Cause.** A sibling was known only by its `tess-work`, and an empty folder was shown live.

**Fix.** Empty folders beside a pilot's `--dir` are rebuilt, and so stay empty. Still open: a sibling that starts, under a running job, in a folder that holds other files. Nothing tells that from a folder of data.

**Test.** `TestAPilotThatStartsInAnEmptyFolderBesideStaysHidden`.

**Cost.** A running job does not see what is put into such a folder. Speed is not measured.
