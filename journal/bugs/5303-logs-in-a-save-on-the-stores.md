# A cancelled job's logs were dropped when its save was on the stores

**Found by** an independent model tester, in a [recorded run](../promises-0.9.md#the-second-check) with nearly full caches. No release had it.

**How it showed.** A job that saved was held, and then cancelled. `tess logs` said that it had stored nothing, or gave the lines of an older save.

**Cause.** The leader looked for the save with the call that serves `tess partial`. That asks the two likeliest caches, takes the first copy, and skips the stores once a cache has answered.
A miss costs a watcher nothing, but the leader took it for a loss, and let the saves go.

**Fix.** The leader asks every cache of the job's regions and every central store for its list of files, and reads the copy with the longest logs. It gives up only if too few are silent to hide both copies.

**Test.** `TestTheFullestSaveIsFoundWhereverItLies` has five cases that the old call got wrong.

**Cost.** One small request to each of those servers, for each piece whose pilot stored no logs.

**What stays.** If both holders of the newest save are down and an older one is found, the older logs are kept.
