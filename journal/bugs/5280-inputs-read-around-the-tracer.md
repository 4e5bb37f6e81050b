# 5280: rot in an input reached a result by ways that the tracer did not count

**Found by** a model that tested [the checks of what a run has used](../checking-what-was-used.md), with 31 ways to read a rotten input or software on a loop device. Release 0.8 read every input again, and caught the first of these there.

**How it showed.** A job read its input through an overlay that it had mounted, and committed a wrong byte. In a test, a program that asks where a file's holes are, as libarchive does, was believed too, though the file had lost its blocks.

**Cause.** The tracer takes a file with no sums for no input, and an overlay may give a file another inode. A change of mounts made the software suspect, but not the inputs. And a program takes a hole for zeros with no read at all.

**Fix.** A program that changes its mounts has its inputs read again, as the journal had claimed. So has one that asks for the holes or extents of an input that has a hole. `grep` asks that of every large file, so a whole input is spared.

**Cost.** A job in an image has its inputs read again, as in 0.8. A seek for data or holes is one more stop.

**Test.** `job.TestRotInAnInputIsFoundThoughNoReadOfItShowsThat`. A failed write-back on ext4 gave zeros or errors here, which were caught, and no hole.
