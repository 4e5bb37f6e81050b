# Absence is never proof

## The problem

A disk that is away answers "not found". Four fixes in a row had each taught the origin one more way to tell that from a deletion: a folder's device and inode (1466),
which folders were the top of a disk (1967), a tree of mount points to find from above (2026), and what a plain HTTP server denies. Each worked only for a local directory or
partly for XRootD, and the third refused a moved disk for good (2182). Behind a WebDAV server, a disk that left with its mount point still gave a short dataset, or let a stale mirror name a file's hash.

No such inference can be complete. A server that has lost a disk and its mount point gives byte for byte the answers of one whose folder was deleted.

## Options

| Option | Why, or why not |
|---|---|
| The origin remembers every folder that it has listed, by data server | It is exact for a cluster. But it is lost with the origin's disk, which must cost only time, and starts empty at the upgrade. Not built. |
| Log each listed folder | A second record beside the catalogue, a command for each listing, and empty at the upgrade too. Not built. |
| Every catalogued *file* exists until an admin says otherwise | Simplest, but deleting one bad file would then need an admin, and a job on it would wait and not fail. Not built. |
| The catalogue already has each path with the origins that were seen with it. The origin says only whether the file's own folder is there. | Kept. It needs no new record but the admin's word, covers all that earlier releases added, and is the same for each kind of archive. |

The origin's proof already climbed to the nearest folder that exists. It now also reports how far it had to climb (`archive.NoFolder`). A listing is compared with the
catalogue's paths under it, and for each origin and folder one unlisted file is looked up by name. Asking by name is what makes it right for a cluster, where a folder can be listed from one data server while its files were on another.

`tess admin forget` marks only what the origin does not show at that moment, so naming too high a folder is harmless. One record for the whole folder would have stayed in force after the disk came back and left again, so the mark is on each file's registration, and a new sighting clears it.

## What I got wrong

- **A folder that moves to another origin.** The first version made the second origin wait to compare its copy with the one that had gone. An old test of late replicas caught it. The wait exists because a mirror may have an older version. An origin that was asked at the add and lacked the file cannot, so it no longer waits. That leaves a rotten new copy together with a disk that is away, which is two faults.
- After a `forget` at one origin, the file looked like one that no origin had been seen with, and every other origin was suspected.
- A plain HTTP server refuses to list a folder, so `forget` failed there and left no way out.

## Costs

- Deleting or renaming a catalogued folder now needs one command, also where the inode used to show it. On a cluster, so does deleting one file whose folder some data server lacks.
- A disk of which no dataset has had a file is not missed. The old code missed it too, unless a pattern had passed over it in a directory.
- Adding 200,000 files again took 13 to 18 s before and 15 to 17 s after (three runs each, on a machine with three times as much work as cores), so the scan of the catalogue does not show.
- The origin lost about 250 lines and its `folders` directory, and the leader gained 245.

## A data server that was never seen (302)

Take two clusters: one with servers A and B, of which the manager dropped B before the origin first started, and one that only ever had A. Every request gets the same answer from both, and the catalogue is empty for both.
So no rule can add the second and refuse the first. The count must come from outside, and `dataset add --expect-files N` takes it. On a real XRootD cluster in that state it refused 3 files for 6.
It is not demanded, since most archives are no cluster and most users have no second catalogue.

## The exact rules in release 0.7

A disk that is not mounted lists as an empty folder or, under autofs and ZFS, as no folder at all. The archive is immutable, so a file that an origin has been
seen with is there until **its own folder** shows other entries and not it, on each data server of a cluster, or until an admin says that it is gone:

```sh
mv /archive/pool/new /archive/pool/2026
tess dataset add pool pool/            # refused: the folder "pool/new" has had files, and is not at origin-1
tess admin forget origin-1 pool/new
```

Until then, adding a folder or pattern that reaches it is refused, and jobs wait unless another origin can serve the file. The refusal and `tess grid --check` give the command.
It needs the origin to be up, covers only the files that the origin does not show then, changes no dataset, and lapses for a file that is added again. The record is in the catalogue, so it outlasts an origin's disk.

A folder that has moved to another origin needs no command to be read there, if that origin was in the grid and lacked it when it was added. If both had it, the other's copy
may be of an older version, so the first read of a file with no checksum waits.

A path that the origin was never seen with is missing if the nearest folder above it has other entries. A bucket must have some object under its prefix. A plain HTTP server can show that a file
is missing only by still serving one nearby, and can never show it of a folder. A named file needs only one origin.

`dataset add` also refuses a folder that is empty anywhere if it is named or a pattern without `**` fits it. Remove a folder that is meant to be empty, or put a file in it.
A new origin or data server with no files yet needs one folder, of any name. Any other empty folder that the paths or patterns reach, except `lost+found`, is refused unless `--skip-empty-folders` says that it is unused.
That includes one that is empty on some of a cluster's data servers and has entries on another, even if it is named. The option does not cover the top of an export, or a folder that has had files which the dataset would take.

A listing may take any time while it gets on. It fails once an origin has listed nothing for 90 s.
