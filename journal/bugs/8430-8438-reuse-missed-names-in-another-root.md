# 8430, 8438 and 8571: `--reuse` missed a site's file that was reached in another tree of mounts

**Found by** the model that tested the fixes of images, reuse and bars. Both are in 0.9.0 too.

**How they showed.** A job read a site's file through a bind mount of its own (8430), or through a link in its `--image` to the site's `current` (8438). After the site changed the file or the link, the same task committed the old answer.

**Cause.** The tracer walks names in its own tree of mounts, which is not the program's once that has mounted something.

**Fix of 8438.** A job with an image is not reused if it opens a site's file at which no walk has ended. A first version lacked the test that the file exists outside the container, and stopped all reuse of images where Apptainer lies in a `--mount`.

**A first fix of 8430 was undone.** That fix made a program's names unknown after any mount that succeeded. Every job of the Python package makes mounts as it starts, so no map was reused any more (8570), as the next tester and two of the project's tests showed. A fix must tell mounts that lead to a site's files from others, or walk each name in the program's own tree.

**The fix of 8430 and 8571.** 8571 was a `cd` through such a link, which the fix of 8438 missed. Once a program has mounted anything, the tracer reads its `mountinfo`, walks each name in that tree,
and tells each place by its own name for the same path in the same file system (`trace/mounts.go`). So links in images, binds, and names that are only tested or missed are all noted as for any job, and such jobs are reused while the site is the same.
What cannot be translated is not reused: an overlay with a layer in or above a site's folder, and a `chroot`. The tracer reads no link in a program's own file systems once that has opened `/dev/fuse`, since it could wait for ever.

A process that was killed while the tracer followed its lookup made all names unknown, and with a starter those of its later forks too. Such a lookup now counts for nothing.

**Tests.** `job.TestWhatWasReadThroughAProgramsOwnMountIsNoted`, in which eight of the first ten cases failed before, and `TestImagesWithRealApptainer`.

**Cost.** The first lookup after each mount reads two `mountinfo` files, and each lookup of such a program reads two more links in `/proc`.

**What it misses.** A job that runs its own FUSE server, and only tests or misses a site's name behind a link in one of its own file systems.
