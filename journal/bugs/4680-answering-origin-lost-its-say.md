# An origin that had answered for a list lost its say

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** A list was added while a rotten mirror was down. At the first read the mirror was back and the sound origin's disk was unmounted, and the job committed the rotten bytes.

**Cause.** The third fix of [3216](3216-mirror-down-at-first.md) dropped all the stamps of such a file, so the sound origin was not known to have had it.

**Fix.** The stamps stay, and one more says that some origin was silent.

**Test.** `TestAnOriginThatAnsweredForAListKeepsItsSayBesideASilentOne`.

**Cost.** None. Older releases keep the new stamp and ignore it.
