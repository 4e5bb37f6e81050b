# 1731: a path that became a link gave its old bytes

**Found by** an independent model tester of the clients.

**How it showed.** `calib/latest.txt` was read, then made a link to a new file, and `calib/` was added or uploaded again. A task file that named it committed the old bytes. After an upgrade from 0.5.0, moving the link was enough.

**Cause.** The fix of [310](310-link-counts-twice.md) dropped all but one name of each file, so the catalogue never heard of the others again, and their old entries stood.

**Fix.** Every name that a listing or an upload saw is registered, as in 0.5.0. Those that do not count are the dataset's aliases, which are found by name and get no job. The new logged command `aliases` is behind the gate of 0.6.0.

**Test.** `datasets.TestAPathMeansWhatTheNewestAddSawThere`, `catalog.TestAliasesAreFoundByNameAndNotCounted`.

**Cost.** As in 0.5.0, an upload stores a file once for each name, a cache holds it once for each name that is read, and a link whose size differs between origins is refused. A dataset with aliases waits until every matchmaker is upgraded.
