# 2182: a disk that was moved or retired refuses each add of a folder above it (open)

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** After `mv pool/new pool/2026` with a disk inside, adding `pool` was refused, also with `--skip-empty-folders`, and the advice did not help.

**Cause.** Since the fix of 2026 the origin takes a mount point that is gone for a disk that is away.

**Fix.** None. The origin remembers only the path, so it cannot tell a move from an absence, and a device's number may go to another disk. Undoing that fix would bring back a short dataset, which is worse than a refusal. `docs/storage.md` gives the way out.

**Test.** `known-issues/2182-moved-disk-refuses-add-for-good.py`.

**Cost.** None.
