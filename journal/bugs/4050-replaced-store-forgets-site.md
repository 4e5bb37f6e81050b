# A replaced store forgot its site

**Found by** an independent model tester of the operator's tools.

**How it showed.** A store was replaced with a new token of its name and no `--site`. It then counted as apart from its neighbour, and the site's loss lost 14 of 100 outputs.

**Cause.** Joining overwrote the known site and region with the token's empty ones.

**Fix.** A token for a listed store inherits both, unless it names another site or region.

**Test.** `TestANewTokenForAStoreKeepsItsSiteUnlessItNamesAnother`.

**Cost.** To move a regional store to the centre, give it another site's name, or remove it and add it under a new name.
