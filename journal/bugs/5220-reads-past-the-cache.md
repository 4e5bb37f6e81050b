# 5220: a rotten block reached a program past the kernel's cache

**Found by** a model that was testing [the witnesses](../checking-what-was-used.md) on a loop device.

**How it showed.** A block of an input, or of software, was wrong on the pilot's device for good, while the kernel still had the right page. On XFS, `cp {input} x; cat x` committed the wrong bytes. So did `dd iflag=direct` on ext4.

**Cause.** Every check reads through the kernel's cache. `O_DIRECT` does not, and a clone shares the device's blocks. `cp` and `cat` clone where they can.

**Fix.** For any file that is older than the program, or is an input, the tracer takes `O_DIRECT` off, and answers `FICLONE` with `EXDEV`, as between two disks. It does so for `copy_file_range` too, unless the disk cannot clone. Programs then copy.
To shorten the copy until the kernel cannot clone it would have been silent for a program that takes no short copy. To compare the copy with its source would fail two writers of one file.

**Cost.** On such a disk a copy of an input takes its time and room. A program that calls `copy_file_range` on a file that it was given, with no other way, fails there.

**Still open.** Untraced runs, `O_DIRECT` before Linux 5.6 or through io_uring, and clones by 32-bit arm programs.

**Test.** `job.TestNoFileThatAProgramIsGivenReachesItPastTheKernelsCache`. The refusal of `copy_file_range` needs XFS or Btrfs, and was tried only on the loop device.
