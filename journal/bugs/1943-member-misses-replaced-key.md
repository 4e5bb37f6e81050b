# A matchmaker that missed a restore's new key kept the group from electing

**Found by** an independent model tester of the operator's tools; the fix of 1403 brought it.

**How it showed.** One member was away while the leader replaced a backup's retired key, and a second was then restarted. All three ran, and none led.

**Cause.** That replacement has no time in which both keys work, so neither side heard the other. A member with no leader does hand out keys, but the one that lacked them asked only at its start, and often asked itself.

**Fix.** A matchmaker whose report finds no leader asks the members in turn for the keys. A member answers only one of its own group, and never with an older directory than the caller's.

**Test.** `TestAMemberThatMissedTheNewKeyOfARestoreGetsItWithNoLeader`.

**Cost.** While there is no leader, each matchmaker gets a new certificate every few seconds.
