# One walk for every name

Three parts of tess must know which files a program has used: the check of software, `--reuse`, and `--auto-save`. Each had its own way, and two gave wrong answers ([6801](bugs/6801-6802-an-image-resumed-among-other-files.md), [8004](bugs/8004-reuse-missed-a-site-file-behind-links.md)).

| Way | Verdict |
|---|---|
| Keep the name as it was given, and resolve it later | The saver's. Relative names, programs and interpreters were lost, and a link of the program's may be gone by then. |
| Keep a table of the links that the program makes | That of `--reuse`. It would have to follow every rename, of folders too, and it misses sent links. |
| Ask the kernel for the path of what was opened | Cheap and exact, but it has no links, so `current` may lead elsewhere. It says nothing of names that were missed. |
| Walk each name while its thread is stopped, and ask the kernel too | Chosen. The check of software already did so, and had no such bug. |

The walk is now `trace.Way`, and the other two are deleted. It costs a `readlink` for each part of a name. A `stat` of a name with four parts took 31 µs in place of 25, as the least of 15 batches on a busy machine.

## What an image compares

A name that was missing counts, or a search along `PATH` could end at another version. That would refuse every program which waits for a flag file, so an empty file that is newer than the image is let pass: the program would have seen it come had it stayed.
`/etc/ld.so.cache` counts, though it differs between machines with other packages, because it decides which library a new process gets.

A large file was compared by size and date, which copies keep. To read all of them could take hours for a program that has opened a site's data. To demand the same inode of all would refuse software with one large library.
So they are read up to 4 GiB, and after that the inode decides. A wrong refusal costs a fresh start, and never an answer.
