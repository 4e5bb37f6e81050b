# A store that was given a new site went on using its old one

**Found by** two independent model testers, of the operator's tools and of the core. The second filed it as 4005.

**How it showed.** A store was started with a new token for the site of another store. The check passed, and the loss of that site then lost 8 of 60 outputs.

**Cause.** A server read its site and region once, from its folder, and joined with the new token only afterwards.

**Fix.** Any server whose entry comes to have another site or region starts again by itself, once it has saved that entry. Reading both from the directory at each use was rejected: every role builds parts on them at its start.

**Test.** `TestAStoreThatMovesToAnothersSiteSharesNoOutputWithItAlone`.

**Cost.** A server that moves is away for about a second more.
