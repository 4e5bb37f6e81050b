# A token was issued for a name that a stranger had chosen

**Found by** an independent model tester of logins and factories.

**How it showed.** `token issue user carol` made a new colleague one user with the account that had logged in as carol.

**Cause.** Issuing never looked at the names that logins hold.

**Fix.** It refuses a name that an account chose for itself, until `admin link` says that the two are one person. A subject, an email address, a linked name and a name that already has a token need no such step. We rejected a note, since the token has been saved by the time it is read.

**Test.** `TestANameBelongsToOneAccount`.

**Cost.** One `admin link`, once, before such a person's first issued token.
