# A matchmaker's certificate did not name its host

**Found by** an independent model tester of the operator's tools.

**How it showed.** Started with `--listen HOST:PORT`, it failed `curl https://HOST:PORT`.

**Cause.** The host was resolved, and only the address reached the certificate.

**Fix.** The name is sent too. The advertised address stays: changing it would move every member of a running grid at its upgrade.

**Test.** `TestAMatchmakersCertificateNamesTheHostThatItListensOn`.

**Cost.** One optional field.
