# A running job reads a renewed secret in layouts that the pilot accepts

**Found by** an independent model tester of the fixes.

**How it showed.** With a hidden file in a `--mount` on another disk: a Kubernetes item in a subfolder (`HOW=k8s`), a folder that only an ACL opens (`HOW=acl`), and a mount point that is unmounted and replaced (`HOW=bind`). 0.5.0 leaks in all three.

**Cause.** `checkSecret` passes over the `..data` link on the way, reads only mode bits, and trusts a mount point to stay. By reading, the last two came with the fix of 1527.

**Why it is open.** It was found in the round's last hour, and no fix was tried. Each needs a new refusal at the start, and the earlier ones stopped sound pilots (1521, 1527).

**Test.** `known-issues/1624-renewed-secret-shows.py`, which is expected to fail.
