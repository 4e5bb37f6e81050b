# A ban missed a renamed account and an admin's token

**Found by** an independent model tester of sites and logins.

**How it showed.** A banned account logged in under a new user name. A banned admin went on submitting, and lifted his own ban.

**Cause.** A ban was compared with the name of a user's token, and with nothing else.

**Fix.** A ban covers every name of the account, and a login is refused if its account holds a banned name; the two cannot cross. It also covers admins' and `--only-user` tokens. Nobody can ban themselves or `admin`, so one admin is always left.

**Test.** `TestABanFollowsTheAccountAndAGroupIsItsPath`, `TestABanReachesAdminsButLeavesOne`.

**Cost.** A login reads one record for each banned name, and takes turns with changes to the grid; not measured.
