# 901: pilots that held a lease dropped out of the count

**Found by** an independent model tester of factories and gateways.

**How it showed.** After a gateway's restart, or with an emptied `dir`, four pilots ran under a limit of two.

**Cause.** A broken connection was reported as a pilot that had left, and connected pilots that the ledger lacked were ignored.

**Fix.** A pilot counts for its whole lease, a new leader says that its list is incomplete, and every connected pilot is entered in the ledger.

**Test.** `factory.TestPilotsThatHoldALeaseCountThoughNobodyListsThem`, `dispatch.TestAPilotWhoseConnectionBrokeCountsForItsFactoryForAWholeLease`.

**Cost.** A pilot that is killed with no notice keeps its place for a lease, as the manual said. One field in `OfferResponse`.
