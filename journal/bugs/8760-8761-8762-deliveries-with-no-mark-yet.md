# 8760, 8761 and 8762: renames and lists of stores overlooked deliveries with no mark

**Found by** an independent model tester of the fixes of [8470 and 8471](8470-8471-8474-unknown-places-counted-as-safe.md).

**How they showed.**

- 8760: a destination was renamed before a task had committed its first job, or before a failed one was retried. The delivery waited for ever under the old name.
- 8761: such a retry had `--drop-copies`, and `verify` took it to the new name. The stores dropped their copies and the check passed, but `tess get` failed, since readers look under the name that was submitted.
- 8762: a folder had once been given a list of stores. From then on a delivery that was refused its folder was shown as copying, so `tess wait` never ended and nothing gave the cause.

**Cause.** The log has a delivery's place only once it has marked its folder. With none, a rename had nothing to match, and the missing list of stores was taken for one of release 0.9.
A rename is refused while a task may have only copies there, but a task with no outputs passes, and can be retried.

**Fix.** The registry keeps the places of names that are gone, and an open delivery with no place follows its name's last one. The leader looks again when one is opened under such a name.
One with no mark has been done on no store's machine. A delivery drops copies only under the name that was submitted.

**Tests.** `e2e.TestADeliveryThatHasYetToBeginFollowsANewName`, `TestARetryFollowsANewNameAndKeepsItsCopies` and `delivery.TestWhichDeliveriesAMoveLeavesBehind`.

**Cost.** A task with `--drop-copies` that is retried after a rename keeps its copies, and so its share of the quota.

**What is left.** A delivery with no place does not follow a destination that was renamed and then moved before its task was retried. It waits with the cause.
