# Software by content

## The problem

A task's files went as one tar file. The same 200 MB sent again was uploaded and stored again, and a pilot unpacked the tar for every
step. Every file was dated 2000, which also made Python distrust each `.pyc` file and compile its libraries in every step. A conda
environment with ROOT (2.6 GB in 39,609 files) could not be sent at all.

## Finding what the grid already has

| Option | An edit sends | Against |
|---|---|---|
| A record in the log for each chunk | the chunk | 40,000 records an environment. The log's state must not grow like that. |
| Packs whose bounds the content chooses, looked up by hash | a whole pack | Small packs make hundreds of entries in every binding; large ones make an edit cost megabytes. |
| Each tree names the one before it | the chunk | Needs state on the client, and misses the same bytes in another project. |
| **Packs of new chunks, each logged with a sample of 8** | the chunk | A pack of which a tree has little may be missed, and that part sent again. |

Only the last was built. A chunk's rank in a sample is its size over a number from its hash, so a pack's 8 are almost surely among the 1,024 that a
client sends for a tree that has much of it. A miss is welcome: reusing a sliver would keep a whole pack alive.

A pack is an ordinary upload, so quotas, use counts, tombstones, repair and the audit needed no new rule. Nothing is shared between users. That costs
a second copy when two people add the same environment, and saves proving possession: there is no question to which a hash is the answer.

I nearly missed two leaks. A capability covers a whole pack, so a shared task that reused a private task's pack would show the rest of it;
packs now record their readers. And a pilot that linked files between trees by hash would hand one user's file to an index that only named its hash; the
key of a file now includes its packs, which the matchmaker has checked, or its inline bytes.

The index says where each chunk lies, so it depends on what was stored before. A repeated `--key` is therefore compared by a hash of names and bytes alone.

## Not copying for each step

| Option | Against |
|---|---|
| Hard links, or a read-only mount | Programs change sent files: `make`, `chmod`, a log that is appended to. |
| overlayfs | Needs Linux 5.11 and namespaces, so a second way would be needed too; outputs would have to be collected from inside the mount. |
| **One copy for each slot, put right between steps** | A walk of the tree for each step, and a first copy. |

A file counts as untouched by its inode and change time, which `touch -r` cannot set back. Software and images are read-only, and are mounted.

I took the walks to be free. With 11,000 files a step that did nothing cost the pilot 548 ms of CPU (`BenchmarkAStepWithManySentFiles`, on a loaded machine): three
walks, of which the search for new files opened every folder of every path again. Two walks that look each name up in its own folder take 226 ms, and a task that
names its outputs needs one. `find` takes 60 ms over as many files, so this way has little more to give; below that lies only an overlay.

A 330 MB environment with uproot, sent for 8 steps on one slot, took 91 to 142 s before and 18 to 24 s after, before that last change; the same loop without tess
took 13 to 15 s. The machine's load was 130 to 240, and jobs run at a lower priority. Three submissions stored 1.02 GB before, and 114 MB after.

The first virtual environment that I tried did not run: its `python` was a link to a pyenv folder. Moving that Python into the tree would break its library
paths, so it travels in the tree and is shown at its own path.

## From an edit to its result

`internal/bench/distance/edit` puts both the user and the region 150 ms from the central servers, packet by packet. With a program that
does nothing, `submit --wait` and `get` took these times together. The machine's load was 80 to 190 on 32 cores, so the round trips are the
reliable part. Three runs each; a trace of the client's system calls showed where they went.

| Change | Round trips saved | A script alone | With the same 200 MiB |
|---|---|---|---|
| Stored by content | | 3.7 to 4.1 s | 4.9 to 5.7 s |
| `get` asks for the status once, and for the lineage beside the jobs | 2 | | |
| A follower forwards while the leader is dialled | 2 in each command, two times in three | | |
| The stores are dialled at once, from their remembered addresses | 2 in each command | 2.4 to 2.9 s | 4.2 to 4.3 s |
| Packs' tables are kept on the client | 7 | | |
| A large file is cut on all cores | none: 0.7 s of cutting now hides behind the first connection | 2.5 to 3.1 s | 2.7 to 3.3 s |

The first three were timed only together, and so were the last two; the round trips of each are from the traces. What is left is 14: two connections (4), reserve, upload and
submit (3), the cache's fetch, the output and the report (3), the lineage (1), and the status, jobs and output in `get` (3).

I had guessed that the pilot's side was the larger part. It was 3 round trips of 24. Reading a table cost 7, because a request for part of an object
is open-ended, and giving it up closes its connection.

Not built: remembering a file's chunks by its times, as git does. A wrong guess there runs old code silently, and cutting in parallel was enough.
FastCDC cut 200 MiB in 0.21 s of CPU against 0.39 s for restic's Rabin chunker; the latter stays, as the better-kept library. Carrying a small script inside the
submission would save 3 more, at the price of bytes in the log and in every binding.

## The exact rules in release 0.7

### What a job sees of its software

- The folder, read-only, at the path that it was built for: the one in its scripts' `#!` lines, or else where it was when
  you added it. `--at PATH` names another. It hides whatever the machine has there. It cannot be under `/etc`, `/dev`, `/proc`,
  `/sys` or `/job`, or be a system folder itself.
- Its `bin` on `PATH` before the machine's folders, and `CONDA_PREFIX` or `VIRTUAL_ENV`.
- A conda environment's variables: those of its packages and of `conda env config vars`, and what its `activate.d` scripts set. The scripts run once, on your machine, when you add it. `--env` wins over them.
- Files' dates, links, and whether each is executable. Owners and other permissions are not kept.
- Links into the machines' own folders, such as `/usr`, `/etc` and `/cvmfs`, and those that lead nowhere when you add it. Any other link out of
  the folder is refused until you choose. `--links copy` puts its target in its place; what only its owner may read needs `--private` too.
  `--links keep` leaves it for jobs to follow, as into a folder that the sites mount.

Software, images, and sent files of over 256 KiB in all are cut into chunks of about half a MiB. The cuts follow the bytes, so an insertion
changes one or two chunks. Only the chunks that you have not stored before are sent, compressed, in **packs**. An **index** lists each
file's chunks, and itself carries up to 256 KiB of new ones, so an edit is one small upload.

Whoever may read a task or software may read its whole packs. So, unless it is `--private`, it uses no pack that holds anything else: when you change or delete
a file, the rest of its pack is sent again, into a pack of its own. Files of up to 256 KiB are packed apart from larger ones, and further edits of the same small file travel in the index.

| | |
|---|---|
| Quota | A pack counts once, compressed, however many of your tasks and versions use it. |
| Deletion | A pack goes when the last task or version that uses any of it is removed. One that nothing came to use goes after a day, so an interrupted upload carries on until then. |
| Other users | Nothing is shared between users' uploads, and a hash gives no right to any bytes. What you sent with `--private` is stored again when you share it. |
| Your machine | `~/.cache/tess` keeps the packs' tables and the stores' addresses, to save round trips. It may be deleted. |

### On a machine

Packs come through the region's caches, so each byte crosses a region's link once. A pilot unpacks a tree once for all its jobs, and
checks every chunk. For a new version it fetches only the files that changed.

A job runs only on a pilot that has room for its software, image and sent files beside its own disk: together they may take a quarter more
than the pilot's `--disk`. `tess why` says so if none has.

Programs may change sent files, so each job that runs at once has its own copy. After a step, the pilot removes what the program added and
restores what it touched. The copy then serves that user's next step or job.

### Images

With `--image`, Apptainer runs the program inside the image, with the same directories and variables, which win over the
image's `%environment`. The image's `PATH` stays, behind the software's, unless the task has `--env PATH`, and `--env OMP_NUM_THREADS=` leaves such a count to the image. The image is read-only. A machine fetches and unpacks it once. `--cvmfs REPO` adds `/cvmfs/REPO`,
and `--software NAME` an environment. A site's own mounts are shown only where the image has nothing, so not in an image that is one file under `/cvmfs`.
Refused are an image with an embedded overlay, and variables that Apptainer cannot set: `HOME`, `UID` and the like, and names with more than letters, digits and `_`.
