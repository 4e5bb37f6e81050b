# After a restore, a moved server was listed at its old address

**Found by** an independent model tester of the operator's tools.

**How it showed.** A server that had moved since the backup was shown as up where nothing listened. The check passed, and jobs waited.

**Cause.** The restored directory had the old address and size, and a running server joined only at its start.

**Fix.** As for [116](116-second-start.md): it reports the other address, and joins again after a lease. It joins at once for another size. Open: a site or token that changed since the backup is not taken back until the server restarts; no fix was tried.

**Test.** `TestAServerThatWasStartedTwiceSaysSoAndGetsItsAddressBack` covers the address. The restore itself was checked with the tester's script.

**Cost.** The old address stays listed for a lease.
