# A factory lost the grid once its token's matchmakers had moved

**Found by** an independent model tester of the operators' tools.

**How it showed.** After each matchmaker had moved in turn, the site got no pilot again.

**Cause.** The factory and its pilots dialled only the addresses in the site's token.

**Fix.** Each answer to an offer names the matchmakers. The factory keeps the new ones in its ledger, and gives them to its pilots in a variable. We rejected rewriting the token, which does not reach workers that have a `token_file`, and a flag, which an older pilot would refuse. The token's addresses come first, since they may be aliases that only the site can use.

**Test.** `TestAFactoryAndItsPilotsOutliveTheMatchmakersOfTheirToken`.

**Cost.** One new field in the answer and in the ledger. A pilot that is started by hand, or is of 0.7.0, still needs a token that names a live matchmaker.
