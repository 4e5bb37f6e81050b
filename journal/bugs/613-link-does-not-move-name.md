# 613: `admin link` did not move a name

**Found by** an independent model tester of the sites.

**How it showed.** After a change of provider the person logged in under a new name, without their tasks.

**Cause.** A login's name came from its claim alone.

**Fix.** An account that has one name logs in under it. Where the claim is the subject, a linked name comes before the subject's own.

**Test.** `e2e.TestANameBelongsToOneAccount`.

**Cost.** A login reads the list of accounts. A person who is renamed at the provider keeps their name on the grid.
