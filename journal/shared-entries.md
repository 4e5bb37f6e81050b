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
