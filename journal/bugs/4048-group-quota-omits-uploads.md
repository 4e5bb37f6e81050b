# A group's quota left out uploads and software

**Found by** an independent model tester of the operators' tools.

**How it showed.** A member stored 10 MB under a group's quota of 1 MB, and the group was shown at 0 B.

**Cause.** Only tasks' outputs were charged to groups.

**Fix.** An upload is billed to its user's first group as it becomes a dataset or software, and is refused if the group has reached its quota. We rejected billing at the reservation, since an interrupted upload would hold the whole group's tasks for a day, and a task with `--send` would be refused where it is now held.

**Test.** `TestUploadsAndSoftwareCountAgainstAGroupsQuota`.

**Cost.** One more logged command for each. The refusal comes after the bytes have been sent. Uploads from before the upgrade, and tasks' sent files, count only for their user.
