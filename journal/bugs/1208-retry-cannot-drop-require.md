# A retry could not drop a required tag

**Found by** an independent model tester of the fixes.

**How it showed** After `submit --require typo`, `retry --require arch=amd64` kept the tag, and the job waited for ever. In 0.5.0 it ran.

**Cause** Since the fix of 1002 only a plain tag replaced plain tags, and the grid could not tell `--require arch=X` from `--arch X`.

**Fix** The client says that `--require` was given, in the field `drops_required` of a retry or a merge. `--require arch=any` thus asks for no tag.

**Test** `TestARetrysRequireReplacesTheTasks`, `TestAMergeInheritsOnlyWhatItCanUse`.

**Cost** One field in two requests, and none in the log. A client of 0.5.0 cannot drop the last plain tag.
