# One matchmaker's fast clock spoilt the others' certificates

**Found by** an independent model tester of the fixes.

**How it showed.** A follower jumped 400 days ahead. After a pause, sound members held certificates that were not valid yet, until they restarted.

**Cause.** The fix of 1943 took a new certificate with every answer to its question for the keys, from whichever member gave it.

**Fix.** An answer with the same keys is dropped. A member that was over a year ahead could still spoil its own certificate, so a server now renews one that is not valid yet.

**Test.** `node.TestAMatchmakerThatHasTheKeysKeepsItsCertificate` and `TestACertificateFromAClockThatWasFarAheadIsRenewed`.

**Cost.** None.
