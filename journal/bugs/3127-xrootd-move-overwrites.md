# A delivery to XRootD replaces a file that appears at that instant

**Found by** an independent model reviewer of the stated limits. **Open.**

**How it shows.** Another program writes a name between tess's look at it and its move. That file is replaced. On a cluster, the deletion of a manifest that a retry replaces can also arrive late, as in [3115](3115-late-move-deletes-manifest.md). A WebDAV server follows its own links.

**Cause.** XRootD's move ignores the refusal to overwrite. WebDAV does not show links to a client.

**Why it is open.** No fix was built. A job's files already get their names with their whole folder where that is possible, which replaces nothing. To write the others under their final names would show readers files that are not whole.

**Test.** `TestRealXRootDKeepsAFileThatAppearsMeanwhile` is expected to fail.
