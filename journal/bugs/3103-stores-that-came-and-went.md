# Stores that no audit had seen could be removed with the only copies

**Found by** an independent model tester of the stores.

**How it showed.** Two stores joined while another was down, took outputs, and went away. `node remove` accepted both, and `--deep` said ok with 12 of 12 outputs gone.

**Cause.** The leader skips its reading of the log's whole list if at most one store has changed since the last audit. It compared only the stores that answered with those that had been audited, and these two were in neither set.

**Fix.** A listed store that is silent counts as changed. An audit also records a digest of the revoked tokens, which every removal changes, and is not trusted under another. Audits of 0.7.0 have no digest, so the first one after the upgrade reads the whole list. Reading it at every removal was rejected, since on a large grid that may outlast the call.

**Test.** `TestAnAuditIsNotTrustedOverStoresThatItNeverSaw`, and the seeded `TestWheneverTheCheckPassesAnyOneStoreCanBeLost`, which mixes joins, outages, drains, removals and restores, and looks in the packs for two copies of each output. All its three seeds fail without the fix.

**Cost.** One whole audit after each removal, revocation or rotation of keys, for which the check waits. Not measured.
