# 5091: a connection with a refused certificate was used for ever

**Found by** `e2e.TestAGridStartsAfterItsCertificatesHaveExpired`, before the release. It failed in six series of six.

**How it showed.** After a start with expired certificates, outputs kept one copy, and the stores never finished counting.

**Cause.** A server's token now counts only with its certificate, which is fixed when a connection is made. The test's expired certificates are signed by the servers themselves, so a connection from before the renewal was refused. The caller kept it alive by trying again.
My first guess was the new seals, which spare a survey after a restart, since the same symptom had been reported after that change.

**Fix.** A refusal of the caller closes the connection, so the next try shows the present certificate. A real expired certificate has the authority's signature and would have passed, but the test is unchanged: a server must heal once it has been renewed. It then passed 30 runs of 30.
