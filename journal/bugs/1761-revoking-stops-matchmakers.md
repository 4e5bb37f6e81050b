# 1761: revoking matchmakers' replaced tokens stopped the grid

**Found by** an independent model tester of the operator's tools.

**How it showed.** Matchmakers were given new `--join` tokens, and the old ones were revoked. They exited for good, and the grid needed a restore.

**Cause.** A server renews the token with which it first joined. Revoking had none of the guards of `node remove`.

**Fix.** The token that a matchmaker runs on is not revoked alone. The refusal names `node remove`, which revokes it and keeps the quorum.

**Test.** `registry.TestTheTokenThatAMatchmakerRunsOnIsNotRevokedAlone`.

**Cost.** A matchmaker whose token has leaked must be removed and added again.
