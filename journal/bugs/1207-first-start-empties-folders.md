# A new origin deleted its archive

**Found by** an independent model tester of the fixes.

**How it showed** `tess origin --dir /data --archive /data/trees` removed every file of the archive at its first start. Someone's `spool` or `checkpoints` in `--dir` went too, as in 0.5.0.

**Cause** The fix of 1042 emptied folders by their names alone.

**Fix** A joining origin or cache removes only files with names of its own form, in a folder that a server has used. If any other file lies among them, it removes nothing and refuses to start. The spool and the folder of checkpoints are cleared of such names only. An archive in `trees` or `spool` is refused. Open: a cache that has joined still removes strangers that are later put in its `segments`.

**Test** `TestANewServerRemovesNothingThatNoServerWrote`, `TestAnArchiveMayNotLieWhereTheOriginWrites`, `TestTheSpoolRemovesOnlyItsOwnFiles`, `TestAScanRemovesOnlyWhatAServerWrote`.

**Cost** One walk of the copies before a join; not measured.
