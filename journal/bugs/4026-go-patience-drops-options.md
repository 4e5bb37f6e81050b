# 4026: `WithPatience` and `As` dropped a Go client's options

**Found by** an independent model tester of the clients.

**How it showed.** A dataset was added without its metadata, and with fewer files than were expected.

**Cause.** Both made a new client from only the token and the patience.

**Fix.** Both copy the client.

**Test.** `TestWhatIsAskedOfADatasetIsKept`

**Cost.** None.
