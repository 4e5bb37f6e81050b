# `tess up` failed after a key's retirement

**Found by** an independent model tester of the operators' tools.

**How it showed.** After `key retire`, or the revocation of a site's token, `tess up` stopped the grid and exited.

**Cause.** It used the tokens in the folder, which the grid refused.

**Fix.** It signs a new admin's token with the matchmakers' keys, which are in the same folder, and issues a new token to a site whose own is revoked.

**Test.** `TestUpRenewsTheTokensThatAnAdminHasEnded`.

**Cost.** None in speed or format.
