# A replaced store took its name back

**Found by** an independent model tester of the fixes.

**How it showed.** The old machine booted with a token file that now held its successor's token. It joined, and callers were sent to its stale disk.

**Cause.** The fix for 114 lets a revoked folder fall back on the `--join` token, and refused only a token earlier than the successor's.

**Fix.** The leader also refuses the successor's own token from another address, and any token while the successor reports. A spare token that names no site no longer clears the store's site.

**Test.** `TestANewTokenBringsBackAnOldFolder`.

**Cost.** An old folder that returns at another address needs a new token, and waits up to 5 s.
