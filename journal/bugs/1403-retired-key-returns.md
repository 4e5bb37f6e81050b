# A restore brings back a retired key

**Found by** an independent model tester of the fixes.

**How it showed.** The key was rotated and retired after the backup. After the restore its tokens worked again, and nothing said so.

**Cause.** The backup has only that key. The leader learned of the retirement from the servers, and passed over it.

**Why it is open.** The check now fails until the admin has rotated and retired again, but the tokens work until then. Two ways to refuse them were worked through, and no code was written for either.
- Retire the key at the first report. The later key died with the matchmakers' disks, so every server's `--join` token and the admin's own, which are all that can still call, would be refused too.
- Revoke the listed tokens of that key. The backup lists none that were issued after it, or made with a stolen key, and the restoring admin's may be among those that it does list.

A fix needs `restore` to make a new key, and every server and site to be given a new token by hand.

**Test.** `known-issues/1403-retired-key-returns.py`, which is expected to fail. `TestABackupsRetiredKeyIsATroubleUntilItIsRetiredAgain` for the check.

**Cost.** One optional field.
