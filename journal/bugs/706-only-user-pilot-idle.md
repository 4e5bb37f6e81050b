# A pilot of one user never got work if it idled first

**Found by** an independent model tester of the guards between users.

**How it showed.** `why` said that it served another user.

**Cause.** The scheduler forgot a user with no tasks and no usage, while the pilot still pointed to the old record.

**Fix.** A user is kept while a pilot serves only them.

**Test.** `TestAPilotOfOneUserGetsTheirWorkHoweverLongItHasIdled`.

**Cost.** None.
