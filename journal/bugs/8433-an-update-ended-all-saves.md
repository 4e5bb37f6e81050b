# 8433: an update of the machine left every running job unsaved

**Found by** the model that tested the fixes of images, reuse and bars. The fix of 6802 caused it, and it was never released.

**How it showed.** `/etc/ld.so.cache` was written anew with the same bytes, as by any update of a package. An `--auto-save` job was then never saved, and began again after a reclaim with notice.

**Cause.** A save was declined if any compared file was newer than the run, and those now included the closed files of `/etc`.

**Fix.** That rule holds only for files that are open or mapped during the save, whose names may stand for other files by the time they are read. A closed file is compared as it is at the save, which is how the program would have found it had it stayed.

**Tests.** `job.TestAnImageGoesByAClosedFileAsItWasAtTheSave` and `TestAProgramIsNotSavedWhileItHoldsAFileThatHasChanged`.

**What it misses.** If a file that the program has closed is removed, it is still not saved again. To note the file as gone was tried, and is not enough: the name was found, so the resume is refused.
