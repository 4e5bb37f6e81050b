# `--reuse` gave the answer of a site's library that had since changed

**Found by** an independent model tester of the caches and of the manual's limits.

**How it showed.** A task read a module from a site's `--mount`. The site upgraded it, and the same task gave the old answer.

**Cause.** A step's key covers only what the leader knows of it.

**Fix.** The supervisor tells the pilot which names a program looks up in the site's mounts, and also in `/usr` and `/lib` if it has no software or image. A job that keeps its steps stores those names, with a digest of each file's size and date, each listed folder's names, and what was missing. A pilot takes an offer only if its own machine gives the same digest, and otherwise runs the steps. A job that has read a mount and keeps no such notes is not reused, nor is an untraced one on a machine with mounts.

I rejected never reusing a job that has read a mount, since a grid on one machine gets its Python that way. To hash the files would let more be reused across sites, but a mount may hold terabytes.

Still not seen: `/etc`, what is reached only through a link from elsewhere, and the machine's `/usr` for a job that was untraced or did not itself ask for `--reuse`.

**Test.** `TestStepsAreReusedOnlyWhileTheSitesFilesAreTheSame`.

**Cost.** Without `--software`, steps are run again on machines whose libraries differ, though the submission has counted them as found. Saves and kept steps hold the compressed names. Speed is not measured.
