# A new token was ignored on a folder with an identity

**Found by** an independent model tester of the operator's tools.

**How it showed.** A store's old disk, and every server after the restore of a backup from before a rotation, stayed out whatever token it was given.

**Cause.** The `--join` token was tried only if the folder's own had a retired key.

**Fix.** It is also tried if the folder's is revoked, has a key that the leader lacks, or names another site or region. The leader refuses it if the name has since joined with a later token, so a replaced machine cannot evict its successor with a spare.

**Test.** `TestANewTokenBringsBackAnOldFolder`, `TestRunningServersBringBackWhatABackupLacks`.

**Cost.** One optional field.
