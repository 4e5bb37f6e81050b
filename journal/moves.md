# A delivery counts only where it was done

## The problem

Release 0.9 [accepted every move of a destination](custody.md), and left the reading back to `tess admin verify`. That lost outputs in [three ways](bugs/6602-6603-4953-deliveries-after-a-move.md), one of them with the manual followed word for word.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse `apply` while deliveries would be left behind, as 0.8 did | It must look at the storage within one call, which caused 40 bugs. |
| Have `apply` open the deliveries again | A leader that dies between the two leaves them done for ever. |
| Log each destination's place in the queue too, and judge there | The queue would lag behind the layout, so the guards would need the layout anyway. |
| **Compare each delivery's logged place with the layout wherever it matters** | Chosen. |

`leftBehind` is that comparison. Status, `rm` and expiry all ask it, so they are right from the moment that `apply` is logged. The leader's opening of those deliveries only makes progress, and each new leader looks again.
A place is the `url`. For a folder it is also the stores that could use it: once none of those is left, the same path may be another disk.

## When `verify` may resume

A reading must outlast the command, since it may take days. But no finished reading can stand for a new one, because tess cannot see a disk being swapped under a path.
So each delivery notes the reading that opened it, and `verify` follows one only while it has files left to read. It says so, and `--again` begins anew.

## Which failures fail `verify`

Users clear a folder and deliver another task to it, or edit files there. Those deliveries stop when they are opened again. If the stores still have the outputs, nothing is lost by retiring the old storage: `verify` names them and passes, and they do not expire.
It fails for a folder that has only copies, through `--drop-copies` or because jobs were removed from the grid. [Its mark](whose-folder.md) says whose a folder is that two tasks have had.

## What is left

tess has no record of a task that was removed or expired before `apply`, so it cannot read that folder back. The manual therefore has the operator copy once more after `apply`, when the old storage no longer changes.
A delivery that was given up has no place in the log. It follows a move that the leader has seen, and otherwise waits for `verify`.

## A test that raced with the move

`TestAMountPointThatOneStoreRemembersHoldsForAll` changed a destination's url, so that the leader would ask the stores anew, and only then planted a store's memory. A move now begins at once, so the leader sometimes asked first. The test plants the memory before the move, and asserts the same.
