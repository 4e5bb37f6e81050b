# A folder that is published anew looks empty to a running job

**Found by** an independent model tester of pilots.

**How it showed.** The site put a new `calib` in place of the old and removed that. A running job found 0 of 3 files, and committed.

**Cause.** A mount stays with the folder that it was made of. That holds for each entry of a rebuilt folder, and for a `--mount` itself.

**Fix.** Nothing is kept from a run under which such a folder, on the disk of `--dir` or another block device, was replaced. A waiting sandbox is dropped for it too. One that is only removed does not count: scratch folders come and go, and the host lacks the files as well.

**Test.** `TestAFolderThatIsReplacedUnderARunSpoilsIt`.

**Cost.** Jobs that never touch the folder run again too. One that meets this time after time, with no save between, fails with the cause.
