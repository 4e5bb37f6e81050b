# Software took whatever a link led to

**Found by** an independent model tester of the fixes.

**How it showed** `ana/globus`, a link to `~/.globus`, put a private key into shared software in silence. A link to 30 GB could not be kept, and a program copied out of a site's mount lost its files.

**Cause** The fix of 1008 guessed that every link out of the folder was meant to be copied.

**Fix** Such links are refused by name until `--links copy` or `--links keep` chooses. A copy of what only its owner may read needs `--private`.

**Test** `TestALinkOutOfSoftwareBringsNothingUnasked`.

**Cost** Software with such links, which 0.5.0 took, needs the flag. One choice holds for all its links.
