# One device flow for logins

**Problem.** `tess login` and the leader each had a device flow. A model reviewer's mocks showed that neither had PKCE or Basic authentication, and that one failed poll ended the client's.
Both now use `internal/platform/provider`, and the client has one loop.

**Libraries.** `golang.org/x/oauth2` makes the requests and the PKCE values, and `go-oidc` does discovery and verification. Three things stay ours.
Its `DeviceAccessToken` ends at the first failed connection, and cannot be split across calls to a leader. Its `DeviceAuth` sends no secret.
Its probe for the secret's place repeats any request that fails, and every pending poll is such a failure. `zitadel/oidc` has an open issue for PKCE in this flow, so it was not tried.

**Where the secret goes.** Following the provider's description is not enough, since it lists what the provider knows, and a client may be held to one way.
Always using Basic, which RFC 6749 demands of servers, could break a client that works today. So the form comes first unless only Basic is listed, a rejection tries the other, and the leader remembers what worked. That costs one rejected request for each leader.

**Where the verifier waits.** The leader keeps nothing between polls. A new field would leave clients of 0.8.0 without PKCE, and a verifier made from the device code is impossible, since the challenge is sent first.
So it travels inside the device code, which clients only hand back. A client of 0.8.0 logged in this way at a mock that demands PKCE.
The cost: a login that spans a change from a new leader to one of 0.8.0 must be begun again. With a public client, 0.8.0 makes the requests itself, as before.

**UserInfo.** Never asking it when anybody may log in would drop the groups by which people share datasets. So it is still asked, and its failure is fatal only if the name is lacking or the layout uses groups.
On other grids, a login during its outage has no groups until the next one, and the leader logs that.

**The issuer's slash.** Accepting either spelling was rejected: accounts are recorded under the layout's issuer, so mending it later would part people from their names. The refusal now comes at once, with the right spelling.
