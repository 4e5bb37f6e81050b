# One file under two names

## The problem

A link makes a dataset count a file twice (310). Listings join names by inode, but that fails when the origin is down as a list is added, when the disk is not mounted, among over 20,000 files of one size,
and on any server that tells no inodes. The client had grown a guess for the first case: it refused two files of one size with the same name or adler32. That refused sound lists, and missed links of another name.

## The decision

Every file has a BLAKE3 hash by the time that a job has read it. So the check moved to where results leave: `get` has the leader compare the hashes of the task's inputs within each dataset. Only files that share a size are looked up.
The finding is part of the lineage, so a merge keeps it after its source and the dataset have been removed. The client's guess is deleted.

| Option | Why, or why not |
|---|---|
| Fail the job that reads the second copy | It needs an index by hash in the log, and throws away a night that may be meant. Not built. |
| Refuse any two equal files | Built first, and wrong: people copy one sample several times for a trial. It refused one of the project's own tests and one old case within minutes. |
| Record at the add that all inodes differed | Free at `get`, but unknown for lists, for adds in parts and for every dataset of an earlier release. Not built. |
| Ask the origins when hashes turn out equal | Kept. Copies with different inodes get a warning. Anything else is refused until `--allow-equal-inputs`. |

An inode seen today says nothing of the day of the read, since a link may have been replaced by a copy. So each file must also have the stamps that the catalogue recorded for it.

## Costs

- `get` reads every job's plan once more. With 200,000 jobs whose files all have one size, which is the worst case, that took 1.5 s on an overloaded machine. `status`, `wait` and `show` do not pay it.
- `get` now takes its status and lineage in one call and not two.
- While their origin does not answer, `get` of copies waits, and then exits 75. At first it refused them, which a fault test caught on a fresh seed. Another seed showed the same refusal while their disk was unmounted, which now waits too. Logging the first verdict would spare later fetches that wait; it is not built.
- Copies are refused too after they have been touched, on S3 and plain WebDAV, and past about 300,000 of them.
- `logs` and `cat` do not check, and the dataset still lists both names.

## The exact rules in release 0.7

| Command | Does |
|---|---|
| `dataset add NAME PATH...` | Registers files and folders of the archive where they lie. A path that is not there may be a pattern, such as `'run2026/*/muon*.root'`, with `**` for any depth. As in a shell, no wildcard stands for a leading dot. Each path and pattern must give a file, as must each choice in braces. A file that several links lead to counts once. If it is a link at only some origins, their copies must be seen to be equal within 10 s. An empty folder below them is refused without `--skip-empty-folders`. With `--expect-files N`, so is a dataset of any other number of files. |
| `dataset upload NAME PATH...` | Copies files from your machine to the grid. A file that several links lead to, hard ones too, counts once. It is stored under its other names too, which are listed, so that a task file can ask for them. |

A list for `--from` has one of three forms. Paths start at the archive's root, and lines that start with `#` are skipped.

| Each line | What happens |
|---|---|
| `PATH` | The origins look it up. It may be a folder. |
| `PATH`, `SIZE`, optionally `ADLER32`, separated by tabs | Taken on trust, and checked when the file is first read. Files of equal size are looked up at the origins that answer, so that one which several links lead to is taken once. Two that also share an adler32, or with none their name, are refused if only an origin that is down may have one of them. |
| The eight or nine tab-separated columns of a Rucio replica dump | The same. Only available replicas count. Where there is no path, Rucio's `scope/md/5s/name` is used. |
