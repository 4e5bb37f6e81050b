# A restore brought back tokens that `key retire` had ended

**Found by** an independent model tester of the operator's tools; the fix of 1403 brought it.

**How it showed.** A backup was taken while the token of `restore --save` outlived its key. `key retire` then ended that token, and a restore of the backup made it work again.

**Cause.** Ending the list of such tokens changed nothing in the directory, which is all that servers bring back.

**Fix.** The list has an id, and ends when that is revoked. Servers bring that revocation back like any other.

**Test.** `TestAReprieveThatWasEndedAfterTheBackupStaysEnded`.

**Cost.** A field in the registry, and one more revoked id for each such list.
