# A crowded mount stopped its pilot

**Found by** an independent model tester of the fixes.

**How it showed.** With `--dir` in a mounted folder of 100,000 entries, no sandbox could be built.

**Cause.** The folder was rebuilt with a mount for each entry, past `fs.mount-max`.

**Fix.** A folder of more than 1,000 entries is shown whole, and its secrets are covered.

**Test.** `TestACrowdedFolderIsShownWhole`.

**Cost.** There a secret that is replaced or made, or a pilot that starts, can show to a job that is already running, as in 0.5.0. Each job still lists the folder: three took 8 s with 110,000 entries on a busy machine.
