# A store destroyed the packs of a disk that was mounted late

**Found by** an independent model tester of the stores.

**How it showed.** Two stores started before their `--disk` was mounted, and the operator then mounted the disks. 6 of 30 committed outputs were destroyed.

**Cause.** Every file was reached by its path. Pack numbers began again in the empty folder, and after the mount the store renamed new packs over the old ones, and removed old ones as if they were its own.

**Fix.** There are four parts.

- `platform/folder` holds a folder open. Packs, indexes, the stores' copy of the log, a matchmaker's database, and every server's identity and history are written through it. A new pack passes over a name that is taken.
- Each further disk has an id, and the store notes it with the disk's mount point. If the id is missing and nothing is mounted there, the disk is out of service and nothing is written. An empty disk that is mounted is a replacement, as before. Refusing every unknown folder was rejected, since replacing a disk would then need a new step.
- A disk whose path comes to lead elsewhere gives no more receipts. The store opens what is there now, and copies to it what only the old folder has. Going on in the hidden folder was rejected: the next start would lose all of it.
- A server whose `--dir` gives way to another folder with its identity starts again. A store first copies its objects there.

A server has nowhere to note its own folder's mount, which left [4061](4061-unmounted-own-folder.md).

**Test.** `TestAStoreLeavesAloneTheDiskThatIsMountedOverIt` (1 of 40 objects was left without the fix), `TestAPackThatIsPutBackIsNotReplaced`, `TestADiskThatComesAndGoesKeepsEveryObject`, `TestNothingIsWrittenWhereADiskIsNotMounted` and `TestServersTakeUpTheirOwnFoldersWhenThoseComeLate`.

**Cost.** Two `stat` calls for each group of writes. Speed is not measured. New files: `disk` on each further disk, and `disks-v1/` in the store's folder. Servers need `/proc`.
