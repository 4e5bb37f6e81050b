# 3404: A former member controlled a group's dataset

**Found by** an independent model tester of access.

**How it showed.** Having left the group, whoever had added its newest version could replace, take or remove it.

**Cause.** `Owns` always counted the adder.

**Fix.** A group's version belongs to its present members alone, for reading too. The leader checks this before it proposes, and logged commands keep their old, wider rule.

**Test.** `TestAGroupsDatasetIsNotAFormerMembers`

**Cost.** None in speed or format.
