# A capability outlived the retirement of its holder's key

**Found by** the model that wrote the table test of rights, at that test's first whole run.

**How it showed.** A capability that an old token fetched between `key rotate` and `key retire` was still taken afterwards.

**Cause.** It was signed with the new key, and did not record the old one.

**Fix.** Users' and admins' capabilities carry their token's key, as pilots' sessions do.

**Test.** `TestEveryLossOfARightEndsEveryUseOfIt`.

**Cost.** A download that began with an old token stops at the retirement.
