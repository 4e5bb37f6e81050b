# A former member paid for an upload that she could not remove

**Found by** an independent model tester of the fixes to access and deliveries.

**How it showed.** Erin uploaded to a group's dataset and left the group. The upload filled her quota, and she could neither see nor remove it.

**Cause.** An earlier fix took the dataset from her, and left her the charge.

**Fix.** When a user's quota is about to stop an upload, a submission or a release, the leader bills such uploads to the group alone. Only a caller's token shows their groups, so it cannot be done sooner. We rejected billing the group alone from the start, since `--group` would then lift every member's quota.

**Test.** `TestAFormerMemberPaysForNoUploadOfTheGroups`.

**Cost.** A new logged command, and one reading of the datasets' headers for each such request of a user who is over quota (not measured). Until then `tess quota` shows the bytes as hers.
