# A pilot outlives a key that was rotated under relays of 0.7.0

**Found by** an independent model tester of the fixes to access. **Open.**

**How it showed.** After `key rotate` under 0.7.0, an upgrade and `key retire`, the old pilot ran a new private task.

**Cause.** A session of 0.7.0 does not record its token's key, and the old relay had renewed it with the new one.

**What was considered.** Refusing all such sessions would shut out every pilot while the leader is still of 0.7.0, or while a region is cut off. A second rotation and retirement after the upgrade ends them.

**Test.** `TestASessionThatAnOldRelayRenewedEndsWithItsTokensKey`, which is expected to fail.
