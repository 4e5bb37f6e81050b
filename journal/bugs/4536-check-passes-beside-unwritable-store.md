# The check passed beside a store that could not write

**Found by** an independent model tester of the core.

**How it showed.** A store had no inodes left, or could write no file past 64 kB. The check passed.

**Cause.** The store's probe rewrote one small file, and took every shortage for a full disk, which is reported by its free bytes.

**Fix.** The probe also makes a new, nameless file as long as a pack. If that meets a shortage while bytes are free, the store reports it, and the check fails. The store goes on serving.

The same tester saw the check pass beside a store that could send no large packet. That was not tried again.

**Test.** `TestAStoreThatCannotWriteAPackSaysSo`.

**Cost.** One sparse file for each probe. A file system without `O_TMPFILE`, such as NFS, is not tested so.
