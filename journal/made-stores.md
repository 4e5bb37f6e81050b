# A store exists only once it has been made

## The problem

A store that starts before its disk is mounted finds an empty folder, and so does one with a new disk. Outputs that it takes there are hidden when the disk is mounted.
Four fixes tried to tell the two apart ([4061](bugs/4061-unmounted-own-folder.md), 4221, 4417 and 4684): they read `/etc/fstab`, let one store in unmounted, and steered copies away from stores that had been empty for a day.
Each left a case, since the folder does not hold the answer. If all stores came up empty, all were let in.

## Options

| Rule | Verdict |
|---|---|
| `--join` makes a store, and the unit for boot leaves it out | It breaks nothing, but release 0.8's own instructions put `--join` in the unit's options and in the container's command. Those grids would stay unsafe until somebody edited them. |
| An empty folder is taken if it is on the file system where the store last ran | A wiped folder then needs no command. But it is one more inference, and wrong for files that were moved to a disk which then fails to mount. |
| An empty folder is taken while all the other stores have theirs | A reboot of one machine after another, with the same broken mount, passes it each time. |
| A flag such as `--init` | It would be left in the unit. |
| Only `tess store init`, for a new store too | Safe, but every script that starts a new grid breaks, and for nothing: issuing a token is already a deliberate act. |
| An unused token, or the mark of `tess store init`, each spent once | Built first. A token that is renewed in its file is unused until the next boot, which then [lost outputs](bugs/5030-renewed-token-makes-a-store.md). |
| **A name that no store has, or the mark of `tess store init`, each spent once** | Chosen. |

The leader knows which stores have joined, so the first needs no new state. A start that repeats its request after a lost answer is known by a random word.
The mark is a file in the folder, so the command needs no token and no leader, and a running store takes up a further disk at its next probe. It is removed once used, or it would speak for the folder after a disk had been mounted over it.

An old copy of the folder can lie under the mount too, and it has an identity. So the leader keeps one fact, the mount point on which the store last ran, and refuses a store that has come out from under it. The store keeps the same fact for each `--disk`.
Such a store serves until it reaches the leader, and then exits. An upload that it took meanwhile does not commit: the leader never hears its report, and [takes no word of a copy from under the mount](bugs/5037-commit-on-copies-under-a-mount.md).

`tess up` promises that a node's `argv` works with its folder emptied. A flag in `argv` would have been missing from grids of 0.8 and unknown to their binary. So a store looks whether the `processes.json` of a local grid lists its folder.
Nothing starts those at boot. The rule on mounts still holds for them.

## What it costs

- A replaced disk, or a new `--disk` on an existing store, needs one command. A script that wipes a store and starts it again under its name must run that too.
- Two stores cannot be run under one token by mistake, unless one folder is a copy.
- Each start makes one more `stat`. Nothing changes on the path of an upload.
- A first start under a new name, before the mount, still makes the store under the mount point. Once the empty disk is mounted the store refuses to start, so the mistake is seen.

With real bind mounts under all three stores of a local grid, one over an empty folder and two over old copies, all three exited with the mount's name when started unmounted. All 10 outputs were whole after the mounts.
Caches and deliveries still read `/etc/fstab`.
