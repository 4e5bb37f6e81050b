# A cache of many disks fetched a file again while it was mostly empty

**Found by** an independent model tester of columns and caches.

**How it showed.** A file of 48 MiB met eight empty disks of 32 MiB. After three jobs the origin had sent it 1.73 times.

**Cause.** The leader pins by the sum of a cache's disks, but a file went to one disk, chosen by its hash alone.

**Fix.** A new file goes to the first disk in that order which has room for it beside the files that jobs need. A file that is larger than an eighth of every disk is cut into stripes, which are shared out among all of them. The origin now sends it once.

**Test.** `TestAFileThatFitsOnlyOnSeveralDisksIsKept`, and three more in `cache/spread_test.go`.

**Cost.** Each disk has its own key, so most blocks of a spread file are decrypted and sealed again as they are sent. That was not measured. Such a file has no copy on flash, and one that 0.7.0 had cached is mostly fetched once more.
A cache that is nearly full of pins can still have its room in gaps that are each too small for a file.
