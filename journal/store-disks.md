# One store, many disks

A real server has dozens of disks. A process for each would make them dozens of stores, each watching all the others, and RAID pays for redundancy that the second site already gives.

| Option | Why, or why not |
|---|---|
| One index in the store's folder, and packs on the disks | One look-up for each question. But a disk that is swapped or put back would then disagree with the index, which the layout was built to rule out. Not built. |
| Each disk is a whole set of packs, with its own index and its own place in the tombstones | Kept. An old, new or missing disk is then a case that a store already handles. |

A disk that goes out or comes back changes the store's generation, so the other stores survey it and send what it lacks. No message was added. A store with one disk does not go through the set at all.

- A hung disk blocks its callers in the kernel. So each call to a disk runs beside its caller, who stops waiting once the disk is found to hang. A miss costs a goroutine and a look-up for each disk; I did not time that.
- A failure of Pebble's must not return, and used to restart the process. For a further disk its goroutine is parked instead, and the disk stays out until the next start.
- While a disk is out, the store never says "not here" to a reader, who would take the object for gone.
- Another grid's objects have the same names, and this grid's tombstones would delete them. So a disk is marked.

There is no grace for a disk, and nothing removes the second copy on the same store when it returns. Both cost only room and traffic. The tests use three folders with failing, hanging and slow syncs, and no real disks.

## The exact rules in release 0.7

New objects then go to the disks in proportion to their free room, and none to a slow one. Give each disk once, since its room is counted for each folder.
`--dir` keeps the store's identity, saves, the matchmakers' log, and any objects that it had before. All the disks together count as one copy.

A disk that fails, hangs or cannot be opened is left out. The other stores send its objects again at once, and `tess grid --check` names it until it works, or until the store is restarted without it.
A disk that works again, or an empty one mounted in its place, is taken back; after a failure of its index, or a new mount under a disk that was open, that needs a restart. What was sent again meanwhile takes room twice until it is deleted. A disk of another grid is refused.
