# 4575: a no-break space joined two words of a task file's command

**Found by** a model developer, with variants of sample files.

**How it showed.** `--cut 25`, as pasted from a web page, became one argument.

**Cause.** Only plain spaces divide words.

**Fix.** One outside quotes is refused.

**Test.** Two rows of `TestATaskFileThatWouldRunOtherwiseIsRefused`.

**Cost.** One that is meant needs quotes.
