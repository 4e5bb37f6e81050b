# A capability outlived its share, a gateway trusted other sites, and a suggestion was not quoted

**Found by** an independent model tester of access control, by reading.

**How it showed.** A capability for a dataset's file worked for seven days after `share --without`. A gateway connected to any address that another site's cache advertised. A suggested `tess export` ran a folder's name as shell text.

**Cause.** Caches check capabilities offline, and knew nothing of shares. The gateway allowed every server in its region's directory. The folder was printed as it was.

**Fix.** A capability names the shares by which it was given and the directory's epoch, and the directory lists withdrawn shares for seven days. We rejected a short life with renewal, which breaks long reads by existing clients and only shortens the gap, and the list of revoked ids, which never shrinks and makes relays fetch their stocks again. A gateway allows only its own site's caches. The folder is quoted.

**Test.** `TestEveryLossOfARightEndsEveryUseOfIt`, `TestAnotherSiteOpensNoWayThroughAGateway` and `TestASuggestedExportQuotesItsFolder`.

**Cost.** Each withdrawal is a change of the directory, which reaches every server and pilot (not measured). A capability follows the shares of at most 32 datasets.
