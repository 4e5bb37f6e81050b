# An alias under `each` was not split

**Found by** an independent model tester of the clients.

**How it showed** With `each: {jes: &v "up,down", jer: *v}` half the jobs ran, with the value `up,down`.

**Cause** The node's kind was tested before the alias was followed.

**Fix** The alias is followed first, under `env` and `labels` too.

**Test** `TestAnAliasIsWhatItStandsFor`.

**Cost** None.
