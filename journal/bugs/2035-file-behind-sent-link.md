# Naming a file behind a sent link was refused

**Found by** an independent model tester of the clients.

**How it showed.** `--send ana --send ana/run/bin/fit`, with `bin -> ../build`, could not be sent.

**Cause.** Since the fix of 1921 that link stays a link, and nothing can lie below one.

**Fix.** A file that arrives already through such a link is not added again.

**Test.** `client.TestALinkWithinASentFolderStaysALink`.

**Cost.** None.
