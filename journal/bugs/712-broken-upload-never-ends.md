# An upload over a link that keeps breaking never ended

**Found by** an independent model tester of the known limits.

**How it showed.** A link that broke every 5 s carried 360 MB of a 50 MB output in 90 s, and nothing was stored.

**Cause.** Each try began at the first byte.

**Fix.** After two breaks the store keeps what arrives, and the client sends only the rest. The whole is then verified and stored as any upload.

**Test.** `TestAnUploadWhoseLinkKeepsBreakingGoesOnWhereItStopped`.

**Cost.** A new route; with a store of 0.5.0 the client starts again as before. Such an upload uses one connection, since with stripes the same case still failed. It is written twice, and is passed to the second store only when it is whole. Not measured.
