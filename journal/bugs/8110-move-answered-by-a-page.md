# 8110: a `MOVE` that a maintenance page answered counted as delivered

**Found by** an independent model tester of the connectors.

**How it showed.** A proxy answered one `MOVE` with a page and 200. The file never got its name, and `wait` succeeded.

**Cause.** Of the ways in which a file gets its name, only a plain WebDAV server's move of one file was not confirmed.

**Fix.** It is confirmed like the others, by asking for the file's size.

**Test.** `destination.TestAMaintenancePageIsNoMove`.

**Cost.** One more request for each file that is moved alone.
