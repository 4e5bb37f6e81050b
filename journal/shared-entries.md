# When two listings are the same file

A catalogue entry is shared by every dataset that lists its path, so that a file is fetched and cached once. The first rule was "the
same unless something tells them apart", and the entry learned what each listing added. A review of the running grid, through the
command line alone, broke that three ways:

| Steps | Result |
|---|---|
| One user adds a folder. Another adds one of its files from a list with a wrong adler32. | The shared entry learned the sum, and the first user's job failed. By the code, adding the folder again would have found the same entry. |
| The same with a wrong size. | The path now meant the wrong entry, and another user's task file failed. |
| A file is read, replaced by one of the same size, and added again. | The new version kept the old entry. Its job **committed a result from the old bytes**, out of the cache. |

No replay could have found these: its files are registered once, truthfully, and never change.

## Options

None was measured; they differ in what they get wrong.

- **Check a list against the origins.** It catches sizes only, and a list must be taken without reading data.
- **Keep the claimed adler32 with the dataset, not the entry.** It shares the most, but a job's plan holds only file ids, so every binding
  would have to find its dataset again.
- **Compare the file's time with the time at which it was hashed.** It needs nothing from origins at a read, but rests on two clocks.
- **Give a doubtful listing its own entry.** Chosen. An entry's size and adler32 never change, and a path keeps its last eight entries.
  Origins report a stamp for each replica, when they list it and again when they hash it, and a different stamp means a different file.
  The second report is needed because a file that came from a list has no stamp until then.

The cost is warmth, never an answer. A file that is registered both with and without an adler32 may be cached twice, and one that is merely
touched is cold once it is added again. Having origins log the adler32 that they read would avoid most of the first, at the price of
computing it for every file.

## A list with only sizes

That left one case: a file replaced by another of the same size, and added again from a list with no adler32. Nothing in that request tells,
so it was documented. On a running grid the new version's job printed the old bytes. The rule is now the other way round: an entry that has been
read is shared only on proof, which is an equal adler32 or an equal stamp.

- **Always a new entry.** Right, and one line. But every overlapping list would make a read file cold, and cache it twice.
- **Ask the origins about every file of a list.** A million requests to the archive for a list whose point is to need none.
- **Ask only about the files that would be taken for one already read.** Chosen. A new list costs one lookup a file on the leader. An origin that is down,
  slow or has no stamps costs warmth and does not fail the request.

The obvious way to log this was a flag on `Append`. But matchmakers are upgraded one at a time, and an old one would ignore the flag and number its files
differently from the leader, for good. So the stricter rule is a command of its own, which an old member refuses, and it is used only when some file stays
unproven. Members report which commands they know, and until all know this one such a request is told to wait.

## The exact rules in release 0.7

A dataset version never changes. A name belongs to the user who last added it, and to its group if it has one; only they or an admin may add a version. Folders
are listed by every origin, and one that does not answer fails the request. One listing may have 2M files; a list with sizes has
no limit.

A version means the bytes that its files had when first read. If the archive changes, its jobs get those bytes from a cache or
fail. Add the files again to get the new ones:

| A file that is added again | Is |
|---|---|
| With another size, or after its stamps have changed | A new file. An origin whose copy stayed as it was serves it only once the hash shows that it has caught up. |
| With an adler32 that it did not have | A new file, so a wrong checksum fails only the datasets that state it. |
| Without an adler32, when it had one that no read has proved yet | A new file, for the same reason. |
| When it has been read and no origin confirms its stamps, or they are only its size and date | A new file, unless the origins read it again within 10 s and find its hash. An equal adler32 is no proof. For a list, they get 10 s for the stamps of each 20,000 such files. If one is silent, the first read of a file with no adler32 waits for it. |
| Unread, with several of its names in the list of a user who is no admin, when others have added one alone | A new file. |
| When it had no hash in a backup that has since been restored alone | A new file. |
| Otherwise | The same file, and stays warm. |

A path in a task file means the one that was last added under it. One that only another user's list vouches for is passed over until it has been read.

If links give a file several names, a dataset counts one of them, and only that one gets a job. A task file and `tess cat` can ask for any of them.
The one that counts passes no symlink. Among hard links, and on XRootD, which does not tell a symlink from its file, it is the name that is on the most data servers, and then has the most digits.
A link that leads to one file here and to another there makes both count, unless no origin has both and their bytes are equal, as after a rename. Where only the bytes can tell, they are compared, and the add is refused if that takes over 10 s.
If that name is made to lead to another file before its first read, the jobs of every dataset that has it fail. The first read needs one of two proofs that it has not:
an origin that is not drained still has the listed inode under it, or its other names, if it has at most 8, all have the same bytes. So a file that loses a name and also moves to another disk before its first read must be added again.

No listing can see every link: a server may tell no inodes, and an origin may be down when a list is added. So `tess get` also compares the hashes of the files that a task has read from each dataset of the archive,
empty ones aside. If two are equal, it asks the origins. Copies with different inodes, unchanged since they were added or read, get a warning. Otherwise it refuses and names the two, as it does for every merge or task that follows.

Everyone may read datasets of the archive. A task, with its command, environment and outputs, is visible to the groups that its
owner had at submission, unless it is `--private`. So are datasets made of its outputs, and uploaded ones, until they are shared further. A merge is visible only to those of the groups that may also see its source. Only the owner
or an admin may change a task.

A dataset made of outputs remembers each file's dataset and labels, and a job over it never mixes them. `merge` plans one task
with a tree of jobs for each such combination, 16 parts to a job unless told otherwise. Parts keep job order at every level.
If such a dataset comes from several, and is submitted beside another, its parts are called `skim@1:data`, `skim@1:mc`.
A job whose part fails fails too, and `retry` reruns both.

A task that waits for others is logged with every job blocked, or with one job that stands for those to come. Whether it is
held follows from the others' states when it is read. Once they are done the leader lists their outputs, splits the task, and logs its
start with a copy of their lineage. A new leader does that again for any start that was not logged.
