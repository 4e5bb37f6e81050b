# A pilot that left failed another's start

**Found by** an independent model tester of the fixes; caused by the fix of 612.

**How it showed.** With ten pilots coming and going in one mount, about 5% of starts failed with `no such file or directory`, and so did some jobs' sandboxes.

**Cause.** Another pilot's folder was removed between looking at it, covering it, and setting the cover's mode or making it read-only.

**Fix.** A cover is tried again if its folder goes, and is skipped if that stays gone. It gets its mode before it is mounted. A mount that the kernel has dropped needs no restricting.

**Test.** `TestPilotsThatComeAndGoFailNoSandbox`.

**Cost.** None.
