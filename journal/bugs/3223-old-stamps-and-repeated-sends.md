# A send of an i386 program can be made twice

**Found by** a reviewing model, by reading. It has not been seen to happen.

**Cause.** The [fence](../metadata-fence.md) sends for such a program. The kernel drops an answer that comes just after a signal, says that it took it, and repeats the call. That repeat looks just like a program that sends the same bytes again.

**Fix.** Open, and none was built. By reading, a wait that only `SIGKILL` ends would stop the repeats, but it holds for the whole listener, so no alarm could end a blocking `connect`. To let the program send for itself would open the fence, since its flags lie in memory.

The same number covers a file that release 0.5 catalogued, which [304](304-new-version-old-bytes.md) describes.
