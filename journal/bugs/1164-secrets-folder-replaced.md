# A secret showed when its folder was replaced

**Found by** an independent model tester of the fixes.

**How it showed.** A running job read a `--hide` file after its folder had been moved away, or a link to it turned.

**Cause.** Only the secret's own folder was rebuilt.

**Fix.** So is each shown folder above it, by its given name and by its real one, where 1162, 1163 and 1166 allow. Still open: a copy that lay in the mount under another name before the job began.

**Test.** `TestASecretStaysHiddenWhenItsFolderIsReplaced`.

**Cost.** Running jobs do not see what is added to those folders. Speed is not measured.
