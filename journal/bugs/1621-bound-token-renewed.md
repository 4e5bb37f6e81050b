# A bind-mounted token that the host renews fails every job

**Found by** an independent model tester of the fixes.

**How it showed.** The token was one bound file in a folder that jobs see. After the host renamed a new file over its own copy, every sandbox failed and sound jobs used up their tries. 0.5.0 fails too.

**Cause.** The kernel mounts nothing on an unlinked file, so the token cannot be covered. The fix of 602 refused this layout, and that of 1527 admits it again.

**Why it is open.** It was found in the round's last hour, and no fix was tried. Leaving the cover out would show a token that may still be good, and refusing the layout brings 1527 back.

**Test.** `known-issues/1621-bound-token-renewed.py`, which is expected to fail.
