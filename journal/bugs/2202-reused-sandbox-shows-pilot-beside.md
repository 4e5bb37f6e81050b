# A sandbox that was used again showed a pilot that had restarted on a network's disk

**Found by** an independent model tester of the fixes.

**How it showed.** The pilot beside this one worked on a FUSE disk, by another mount, and restarted. A user's next job here read a private job's file there.

**Cause.** The fix of 2087 kept such a sandbox, and took a folder for covered if the table of mounts said so. That cover was on the old folder, and the kernel dropped it at the job's first look.

**Fix.** That fix is undone: a sandbox that shows such a disk serves one job.

**Test.** `TestASandboxThatShowsADiskBesideServesOneJob`.

**Cost.** [2087](2087-hung-disk-beside-piles-up-sandboxes.md) is open again.
