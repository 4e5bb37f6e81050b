# A delivery to XRootD replaces a file that appears at that instant

**Found by** an independent model reviewer of the stated limits. **Open in part.**

**How it shows.** Another program writes a name between tess's look at it and its move. That file is replaced. On a cluster, the deletion of a manifest that a retry replaces can also arrive late, as in [3115](3115-late-move-deletes-manifest.md). A WebDAV server follows its own links.

**Cause.** XRootD's move ignores the refusal to overwrite. WebDAV does not show links to a client.

**Fix** of the late deletion. A manifest is replaced at the data server that has it, by one rename, so no deletion is sent. A cluster whose redirects are signed, or lead to plain HTTP, is still served the old way.
It costs one request, and a retry's manifest waits while that data server is full.

**Why the rest is open.** A job's files already get their names with their whole folder where that is possible, which replaces nothing. For the others we tried to reserve the name first, by a `PUT` with `Overwrite: F` and `If-None-Match: *`. XRootD 5.9.2 took it, and replaced the other file.
XRootD's newer source heeds the first header on a `PUT`, but readers would then see an empty file, and one left by a crash could not be told from another program's. Its rename checks and then renames, as tess does. A link cannot be seen through WebDAV at all.

**Test.** `TestRealXRootDClusterKeepsTheManifestFromALateRequest`. `TestRealXRootDKeepsAFileThatAppearsMeanwhile` is expected to fail.
