# A stale bind of a socket or a large file fails every job

**Found by** an independent model tester of pilots.

**How it showed.** Such a file was bound into a folder that sandboxes rebuild, and the host replaced its source. Every later job failed, though none touched it.

**Cause.** The kernel makes no mount of a file with no name, and only small files were copied instead.

**Fix.** The sandbox shows an entry that cannot be opened in its place.

**Test.** `TestWhatIsBoundFromARemovedFileFailsOnlyWhoOpensIt`.

**Cost.** A job that opens it gets `Permission denied` until the site binds it anew.
