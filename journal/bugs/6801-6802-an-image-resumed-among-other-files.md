# 6801 and 6802: an image resumed where a name led to something else

**Found by** an independent model tester, which read the saver and then moved jobs between pilots. It also saw, by reading, that large files were compared only by size and date.

**How it showed.** A job ran `current/bin/reco` for 40 items, and was resumed where `current` led to version 2. It committed 15 lines of one version and 25 of the other. Another was resumed in another time zone, and gave two answers for one date.

**Cause.** The saver noted a program, and any file that was opened by a relative name, by its resolved path. The old version was still there, so the check passed. It compared no closed file in `/etc`, and no name that was only looked for.

**Fix.** The tracer [walks every name](../one-walk-for-every-name.md), and an image has each link that was passed, whether each end was there, and the names in each folder that was listed. A resume is refused if any differs.
Of `/etc`, only a short list is excused: the machine's name and id, its accounts, hosts and name servers, and the grid's certificates. An empty file that was made since the image is excused too, since a program may be waiting for it.
Files are compared by their bytes. After 4 GiB of large ones, a file must have the same inode and change time.

**Tests.** `job.TestAnImageResumesOnlyWhereItsNamesLeadToTheSame` failed by all ten routes before, and has a control with copies. `autosave.TestOfTheSettingsOnlyThoseThatTellOfTheMachineMayDiffer` and `TestAFileThatIsTooLargeToReadMustBeTheVerySame` cover the rest.

**Costs.** Machines with different packages refuse more images, since `/etc/ld.so.cache` and Python's folders count. The format is new, so a job whose image is of 0.9.0 begins again, at no cost in tries. The first save, and each resume, may read up to 4 GiB more.

**Still open (5274).** The size and date of a file that was never opened are not compared.
