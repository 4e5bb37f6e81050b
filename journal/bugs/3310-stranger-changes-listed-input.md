# 3310: A stranger's dataset changed what a listed job read

**Found by** an independent model tester of access.

**How it showed.** A task file read its owner's upload, and then the archive's file of that path once anybody had added that.

**Cause.** The first match won: the archive, then `NAME@VERSION:PATH`, then any visible upload.

**Fix.** Qualified names come first. A bare name that means different bytes in the archive and in an upload of the user or a colleague is refused. A stranger's upload counts only if it is named.

**Test.** `TestNoStrangerDecidesWhatAListedJobReads`

**Cost.** Bare paths of the archive are now also looked for among the user's and colleagues' uploads (not measured).
