# 8430 and 8438: `--reuse` missed a site's file that was reached in another tree of mounts

**Found by** the model that tested the fixes of images, reuse and bars. Both are in 0.9.0 too.

**How they showed.** A job read a site's file through a bind mount of its own (8430), or through a link in its `--image` to the site's `current` (8438). After the site changed the file or the link, the same task committed the old answer.

**Cause.** The tracer walks names in its own tree of mounts, which is not the program's once that has mounted something.

**Fix.** A mount that succeeds makes the program's names unknown, so it is neither reused nor saved from then on. The mounts of tess's own Apptainer are excepted, since they keep the site's names.
Instead, a job is not reused if it opens a site's file at which no walk has ended. A first version lacked the test that the file exists outside the container, and stopped all reuse of images where Apptainer lies in a `--mount`.

**Tests.** `job.TestWhatWasReadThroughAProgramsOwnMountIsNeitherResumedNorReused` and `TestImagesWithRealApptainer`.

**Cost.** A script that starts containers itself runs unsaved after its first, and is not reused.

**What it misses.** A job with `--image` that only tests or misses a name behind such a link, or that makes further mounts inside its image.
