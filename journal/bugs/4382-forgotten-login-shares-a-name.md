# Two accounts shared a name after a restore from a backup alone

**Found by** an independent model tester of logins and factories.

**How it showed.** A login since the backup stayed valid, and another account could take its name.

**Cause.** The restore forgot who held the name, and logins are not listed.

**Fix.** For a day after a restore, an account that takes a free name without proof ends that name's earlier logins.

**Test.** `TestALoginThatARestoreForgotEndsWhenAnotherAccountTakesItsName`.

**Cost.** If it is the same person on another machine, the first machine must log in again.
