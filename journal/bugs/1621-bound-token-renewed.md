# A bind-mounted token that the host renews fails every job

**Found by** an independent model tester of the fixes.

**How it showed.** The token was one bound file in a folder that jobs see. After the host renamed a new file over its own copy, every sandbox failed and sound jobs used up their tries. 0.5.0 fails too.

**Cause.** The kernel mounts nothing on an unlinked file, so the token cannot be covered. The fix of 602 refused this layout, and that of 1527 admits it again.

**Fix.** A folder that holds mount points is rebuilt like any other, so the token is left out and needs no cover. A bound file beside it that the host has replaced is shown as a copy. A token that jobs may not read goes without its cover. The kernel also dropped the cover under a running job, so a readable bound token in a folder that cannot be rebuilt is refused at the start.

**Test.** `TestBoundFilesMayBeRenewedOnTheHost`, `TestABoundSecretThatCanOnlyBeCoveredIsRefused`.

**Cost.** That refusal takes back one layout of 1527: a bound token beside other files, in a mount on another disk than `--dir`.
