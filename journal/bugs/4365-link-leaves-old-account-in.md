# A link left the first account's login valid

**Found by** an independent model tester of logins and factories.

**How it showed.** After `admin link` had moved a name, the first account read and removed the new owner's private task.

**Cause.** A login is not listed, and nothing in it said whose hold on the name it came from.

**Fix.** A login carries its tenure, which is how often the name has been taken from an account. A link that moves a name revokes `NAME#TENURE` in the list of revoked ids, so it reaches every server and capability, and is recalled after a restore. A login of 0.7.0 has tenure 0, and so is covered. We rejected giving all of an account's logins one id, since `token revoke` would then end them all, and comparing dates, since clocks can be wrong.

**Test.** `TestANameBelongsToOneAccount` and `TestEveryLossOfARightEndsEveryUseOfIt`.

**Cost.** One new claim. Somebody whose name is linked to their own new account must log in again. Servers of 0.7.0 do not refuse the old login.
