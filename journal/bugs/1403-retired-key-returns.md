# A restore brought back a retired key

**Found by** an independent model tester of the fixes.

**How it showed.** The key was rotated and retired after the backup. After the restore its tokens worked again.

**Cause.** The backup has only that key. The leader learned of the retirement from the servers, but the later key had died with the matchmakers' disks, and without the old one nobody could call.

**Fix.** At the first such report the leader makes a new key and retires the old ones. Only the matchmakers keep them, for a list of token ids: the restoring admin's, those issued since the restore,
and each server's until it reports the new key. The next `key retire` ends the list.

**What no fix can reach.** Until a server reports, nothing knows of the retirement. Until a server has the new key, its old token is all that tells it from a thief.

**Test.** `TestAKeyStaysRetiredThroughRestoresOfAnEarlierBackup`, `TestOfABackupsRetiredKeyOnlyTheReprievedTokensAreTaken`.

**Cost.** Two fields in the registry. After such a restore, sites, users and servers that the backup does not list need new tokens, and the admin needs `restore --save`.
