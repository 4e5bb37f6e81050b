# 1921: a link within a sent folder became a copy

**Found by** an independent model tester of the clients.

**How it showed.** With `gen/P1/randinit -> ../randinit`, each job wrote its seed to the file and read the old one through the link. All committed the same events.

**Cause.** Only links to their own folder or below were kept.

**Fix.** Any link to something in the same sent folder is kept, and made relative if it must be. A loop is still refused.

**Test.** `client.TestALinkWithinASentFolderStaysALink`.

**Cost.** A link between two folders that are sent separately is still a copy.
