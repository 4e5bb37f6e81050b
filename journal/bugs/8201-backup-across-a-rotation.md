# 8201: `key retire --backups` could shut out every backup

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A backup was still being written when the key was rotated. `key retire --backups` then passed, and a restore refused that newest backup as shut out.

**Cause.** The leader took a backup to have the key that was newest when its note arrived.

**Fix.** The note names the key that was newest before the download began. One that names none, as 0.9.0's does, or an older one, still counts as a backup, but not as one with the new key.

**Cost.** The backup before `key retire --backups` must be taken with this release's command.

**Test.** `TestABackupThatIsShutOutDoesNotGiveTheNextKey`.
