# Sent files that were removed behind a checkpoint's link came back

**Found by** an independent model tester of the fixes. The fix of 203 caused it.

**How it showed.** With `state/todo -> ../cards`, and each card removed when done, one save gave `a b a b c d`.

**Cause.** Behind a link only changed files were saved, and they were laid over a fresh copy of what was sent.

**Fix.** The save's note lists each sent name that is missing from a saved folder or at a link's end, and the restore removes it. A sent file whose mode has changed is saved.

**Test.** `TestWhatWasSentAndIsRemovedBehindALinkStaysRemoved`.

**Cost.** An entry in the note for each such name, and an `lstat` at each save for each sent file behind a link. Such a save has a link, so its note had version 3 already. Not measured.
