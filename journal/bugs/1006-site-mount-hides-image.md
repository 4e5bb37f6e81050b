# A site's mount hid an image's own folder

**Found by** an independent model tester of the clients.

**How it showed** On a site with `--mount /opt`, a job read the machine's file in place of its image's, and committed.

**Cause** Every path that the sandbox showed was bound into the image.

**Fix** Only the job's folder, its software and CVMFS take the place of an image's files. Other paths are bound where the image is known to have nothing, or an empty folder.

**Test** `TestASitesMountHidesNothingOfAnImage`.

**Cost** An image that is one file under `/cvmfs` cannot be looked into, so it gets no site mounts. Pilots of 0.5.0 still bind all.
