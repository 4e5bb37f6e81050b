# A send of an i386 program can be made twice

**Found by** a reviewing model, by reading.

**Cause.** The [fence](../metadata-fence.md) sends for such a program. The kernel drops an answer that comes just after a signal, says that it took it, and repeats the call. That repeat looks just like a program that sends the same bytes again.

**Fix.** The tracer tells the fence of each send that a signal has interrupted. The kernel numbers calls in turn, so if the next is the same send and has the next number, it is a repeat, and gets the earlier answer.
If the number is another, the run is spoilt. An untraced run is not covered (201).

**Test.** `TestNoSendOfAnI386ProgramIsMadeTwiceUnseen`. Before the fix, 3, 1 and 3 of 3,000 datagrams came twice. After it, none did in three runs, and no run was spoilt.

**Cost.** Each signal costs one more request to `ptrace`. A 32-bit program that sends the same bytes again and again under signals may run again.

The same number covers a file that release 0.5 catalogued, which [304](304-new-version-old-bytes.md) describes.
