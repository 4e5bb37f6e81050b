# 4479: two `NAME=VALUE` in one item of a list became one value

**Found by** an independent model tester of the fixes to access and datasets.

**How it showed.** A line with no dash joined the item before it.

**Cause.** The fix of [4345](4345-settings-join-into-one.md) did not look into lists.

**Fix.** It does, for a second setting after a space.

**Test.** `TestATaskFileThatWouldRunOtherwiseIsRefused`.

**Cost.** None.
