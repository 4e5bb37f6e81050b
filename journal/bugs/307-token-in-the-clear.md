# 307: the token followed a redirect to plain HTTP

**Found by** an independent model tester of the archives.

**How it showed.** A plain port of the same host got the bearer token.

**Cause.** Go compares only host names when it passes credentials on.

**Fix.** Credentials are dropped when the scheme falls, and such a redirect with the token in its URL is not followed.

**Test.** `archive.TestATokenDoesNotFollowARedirectToPlainHTTP`.

**Cost.** A pool that needs the token must speak https.
