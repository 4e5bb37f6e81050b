# Anybody learns the login's client secret

**Found by** a model's review of the manual's limits.

**How it showed.** `Login/GetProvider` needs no token, and its answer held `client_secret`. Every server also kept the secret on its disk, in the directory, and that included sites' caches.

**Cause.** `tess login` made the device flow's two requests itself, and so needed the secret.

**Fix.** For a client with a secret, the leader makes both requests, as `BeginDevice` and `PollDevice`. It keeps nothing between them. It makes at most 5 and 50 a second, after a burst of 100,
and passes on no error text that has the secret. Only matchmakers and admins are sent a directory with it. A public client logs in as before. This was tried only against mock providers.

The same row said that anybody can read `/metrics`. That is part of the interface, and stays. Its labels name only sites, regions, servers and fixed states, so nothing was removed.

**Test.** `TestACallerWithNoTokenLearnsNoClientSecret`, `TestOnlyMatchmakersAreSentTheClientSecret` and `TestStrangersCannotFloodTheLoginProvider`.
`TestMetricsShowNothingOfAUsers` looks for a user's names on every kind of server, and fails on any new label.

**Cost.** On a grid with a secret, a client of 0.7.0 cannot log in, and is told to upgrade. Strangers who flood the two calls delay others' logins, though no token that has been issued.
If the answer to the last poll is lost, the person must log in again. The old secret may be known, so it should be replaced.
