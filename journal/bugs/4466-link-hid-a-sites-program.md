# A site's program behind a link took every job for job 0

**Found by** an independent model tester of the fixes.

**How it showed.** With `--reuse`, software had a link to a site's program, and every job committed one seed. A site's zip of over 64 MiB got no number either.

**Cause.** The pilot does not follow software's links, and took every large file but ELF for data.

**Fix.** Software with a link to a site's folders counts as not searched, so its jobs are told. Links into the machine's own folders, such as `/usr`, do not count, since most virtual environments have one. Large zips and scripts are searched.

**Test.** `TestSoftwareThatLinksToASiteIsNotAllSearched`. The large zip has none.

**Cost.** Such jobs reuse only jobs of their own number.
