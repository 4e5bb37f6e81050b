# A cache served the blocks of another grid

**Found by** an independent model tester of the core.

**How it showed** A trial grid's cache joined a new grid with only its `identity` deleted. Jobs over new files with the old ones' ids and sizes committed from the old bytes.

**Cause** Nothing but the identity tied a folder to a grid, and file ids start again from 1.

**Fix** A cache's or origin's folder notes its authority's hash in the file `grid`. Before a server without an identity joins, it removes its copies unless that note names the same grid. The folder of finished pieces was at first left out, which a fixer saw by reading. Parts are checked by hash, so they only took up room.

**Test** `TestACacheKeepsNoBlocksOfAnotherGrid`, `TestOnlyCopiesThatMayBeAnotherGridsAreRemoved`.

**Cost** One more file. A folder of 0.5.0 whose identity is lost before its first start under this release starts cold.
