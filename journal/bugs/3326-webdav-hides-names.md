# 3326: a dataset lacks the names that a WebDAV server hides

**Found by** an independent model reader of the manual's limits.

**How it showed.** By default Apache leaves symbolic links out of a listing, and nginx names that start with a dot.

**Cause.** The listing is believed.

**Fix.** **Open, and no fix is possible from the server's answers.** A folder with a hidden name is listed byte for byte as one without it, and names cannot be guessed.
Refusing every folder of a server that calls itself Apache or nginx was rejected: it would refuse all their sound folders, and those of any storage behind such a proxy. `--expect-files`, a list or Rucio gives tess the missing knowledge.

**Another attempt,** for 0.9, looked for a second witness on real servers. Each served one folder with a link and a dot name, and one without.

| Server | `PROPFIND` | Its page for the folder | `GET` of the name |
|---|---|---|---|
| Apache 2.4.72 | Lacks the link | Has the link, if `Options Indexes` is on | Served |
| nginx 1.22.1, with `dav_ext` | Lacks the dot name | Lacks it too | Served |

For nginx the two folders' answers differ only in the entries that are shown, so no client can tell that a name is hidden without knowing it. For Apache, comparing with the page would find links.
That was not kept: the page is optional and may be any `index.html`, so it would be one more guess that refuses sound folders, and the bug would stay.

**Test.** `TestAFolderHasTheFilesThatItsServerServesAndDoesNotList`, which is expected to fail.

**Cost.** None.
