# 3326: a dataset lacks the names that a WebDAV server hides

**Found by** an independent model reader of the manual's limits.

**How it showed.** By default Apache leaves symbolic links out of a listing, and nginx names that start with a dot.

**Cause.** The listing is believed.

**Fix.** **Open, and no fix is possible from the server's answers.** A folder with a hidden name is listed byte for byte as one without it, and names cannot be guessed.
Refusing every folder of a server that calls itself Apache or nginx was rejected: it would refuse all their sound folders, and those of any storage behind such a proxy. `--expect-files`, a list or Rucio gives tess the missing knowledge.

**Test.** `TestAFolderHasTheFilesThatItsServerServesAndDoesNotList`, which is expected to fail.

**Cost.** None.
