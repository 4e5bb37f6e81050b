# A pilot outlives a key that was rotated under relays of 0.7.0

**Found by** an independent model tester of the fixes to access.

**How it showed.** After `key rotate` under 0.7.0, an upgrade and `key retire`, the old pilot ran a new private task.

**Cause.** A session of 0.7.0 does not record its token's key, and the old relay had renewed it with the new one.

**Fix.** Every session has its token's id, and the log lists each token's key. So the directory now names the sites' tokens whose key is retired, and servers refuse the sessions and capabilities that came from those.
The leader works the list out again at each change of the directory, so it covers a retirement under 0.7.0 too.

Refusing all sessions that record no key would have shut out sound pilots of new tokens as well. Adding the ids to the revoked ones would have mixed up two things that `token list` and `tess up` tell apart.

**Test.** `TestASessionThatAnOldRelayRenewedEndsWithItsTokensKey`. It used to judge a made-up session with no token's id against a made-up directory, and now issues, rotates and retires in a real registry.

**Cost.** The directory grows by 15 bytes for each such token. Once a key has been retired, each change of the directory reads the list of tokens.
