# A late copy of `export --cancel` dropped the next export

**Found by** an independent model tester of the core.

**How it showed.** The held copy deleted a later delivery to the same folder. `wait` exited 0, and the task expired with the only copy.

**Cause.** As in [4781](4781-late-share.md).

**Fix.** That of 4781.

**Test.** `TestALateCopyOfAShareOrAnExportUndoesNothing`.

**Cost.** As in 4781.
