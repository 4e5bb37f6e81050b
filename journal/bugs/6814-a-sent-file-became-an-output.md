# 6814: a sent file became an output only if its job was resumed

**Found by** an independent model tester.

**How it showed.** A program moved a sent file aside, was resumed, and moved it back. The file was then among its outputs.

**Cause.** The pilot knows a sent file by its inode. The saver knew it by its name, so a resume made a moved one anew.

**Fix.** The saver goes by the inode too, and an image says where each such file was found. A resume moves the next machine's copy to its new name. That also ended the special case for a sent file with several names.

**Test.** The case `aside` of `job.TestAResumedProgramHasAllThatItHad`. Its first form passed without the fix, since the disk gave the new file the inode of the old.

**Costs.** None. A moved file is no longer copied into the image.
