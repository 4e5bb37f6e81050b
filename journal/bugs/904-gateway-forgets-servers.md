# 904: a gateway cut its pilots off

**Found by** an independent model tester of the sites.

**How it showed.** Once the matchmakers had moved, or after a restart in an outage, its pilots reached nothing.

**Cause.** It asked only its token's matchmakers, and kept the answer only in memory.

**Fix.** It asks those of the last answer too, every 5 s, and keeps the addresses in the account's cache folder.

**Test.** `gateway.TestAGatewayKnowsTheServersBeyondItsTokenAndAcrossARestart`.

**Cost.** A small file, and twelve times the requests. With no writable home it warns.
