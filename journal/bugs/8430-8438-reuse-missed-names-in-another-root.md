# 8430 and 8438: `--reuse` missed a site's file that was reached in another tree of mounts

**Found by** the model that tested the fixes of images, reuse and bars. Both are in 0.9.0 too.

**How they showed.** A job read a site's file through a bind mount of its own (8430), or through a link in its `--image` to the site's `current` (8438). After the site changed the file or the link, the same task committed the old answer.

**Cause.** The tracer walks names in its own tree of mounts, which is not the program's once that has mounted something.

**Fix of 8438.** A job with an image is not reused if it opens a site's file at which no walk has ended. A first version lacked the test that the file exists outside the container, and stopped all reuse of images where Apptainer lies in a `--mount`.

**8430 is open, after a fix that was undone.** That fix made a program's names unknown after any mount that succeeded. Every job of the Python package makes mounts as it starts, so no map was reused any more (8570), as the next tester and two of the project's tests showed. A fix must tell mounts that lead to a site's files from others, or walk each name in the program's own tree.

**Tests.** `TestImagesWithRealApptainer`, and for 8430 `job.TestWhatWasReadThroughAProgramsOwnMount`, which is expected to fail.

**What it misses.** A job with `--image` that only tests or misses a name behind such a link, or that makes further mounts inside its image.
