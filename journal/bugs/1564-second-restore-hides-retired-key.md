# A second restore silences the warning about a revived key

**Found by** an independent model tester of the fixes; the fix of 1403 is incomplete.

**How it showed.** After a second restore, or one of a backup taken after the first (`HOW=fresh`), a retired key's tokens worked and the check said ok.

**Cause.** `registry/restore.go` drops `Lost.KeysRetired`, and by then the servers' directories list the revived key.

**Why it is open.** It was found in the round's last hour, and no fix was tried. Keeping the field would mend only the fresh backup: after two restores of the old one, no server remembers the retirement.

**Test.** `known-issues/1564-second-restore-hides-retired-key.py`, which is expected to fail.
