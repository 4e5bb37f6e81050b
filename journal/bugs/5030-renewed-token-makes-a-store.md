# A renewed token made a store under an empty mount point

**Found by** an independent model tester, who read the rule beside the manual's advice on rotating keys, and then tried it on a grid with real mounts.

**How it showed.** After a rotation each store's token file was renewed, as the manual advises for a later empty folder. The three machines then started with their disks unmounted.
All three stores came up empty and took outputs. Once the disks were mounted, 16 of 72 small tasks had lost their committed output.

**Cause.** An unused token counted as the operator's word that the folder was new. A running store never uses the token in its file, so that word lay there until any later boot.

**Fix.** A token says nothing of a folder. A store whose name the grid knows needs its identity or `tess store init`, whatever its token.

Applying only the rule on mounts to a new token would have spared a replaced machine one command. But a container sees the same mount point whether or not a disk is behind its volume, so that left the loss.

**Test.** The last rows of `TestAStoreIsLetInOnlyWhereItWasMade`. On the grid, all three stores now exit and name the remedy, and no output is lost.

**Cost.** Replacing a store's machine under its old name needs `tess store init` even with a new token.
