# 8004: `--reuse` missed a site's file that was reached through links

**Found by** an independent model tester.

**How it showed.** A job read a file of a site's mount through a link that `ln -sfn` had replaced, through one that was renamed, through a link to a later link, or by `../..`. After the site changed the file, the same task committed the old answer.

**Cause.** The sandbox kept its own table of links, from `symlink` calls alone, and passed relative names on as they were.

**Fix.** The table is gone, and the site's names come from [the tracer's walk](../one-walk-for-every-name.md). That also sees links in sent files and in software, which the manual had to except.
The old code dropped the word that names might have been missed, as with io_uring. Such a job is now not reused.

**Test.** `job.TestStepsAreNotReusedOnceASitesFileHasChangedHoweverItWasReached`.

**Costs.** One `readlink` for each part of each name that a job looks up, at a site with mounts or under `--reuse`.
