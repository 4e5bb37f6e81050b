# 101: a repeated `node remove` locked the grid out

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two removals of one server overlapped, which one command's own retry was enough for. Every capability was then refused, for good.

**Cause.** The server was looked up before the registry's lock was taken. The second removal revoked its token id, by then the empty string, and capabilities have no id.

**Fix.** The server is looked up under the lock, and must still be the one that was meant. The empty id is never logged and never matches. A new leader takes it out at the first report, and a restore takes it out of a backup. A harmed grid is mended by starting all its matchmakers on this release.

**Test.** `registry.TestOverlappingRemovalsRevokeOneToken`, `TestALateRemovalSparesTheServerThatTookTheName`, `TestAGridThatRevokedTheEmptyIDIsMended`, `TestABackupThatRevokedTheEmptyIDIsMended`.

**Cost.** None.
