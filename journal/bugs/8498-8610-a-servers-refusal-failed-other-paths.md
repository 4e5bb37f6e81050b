# 8498 and 8610: a server's refusal of one path failed a whole request

**Found by** independent model testers of the fixes of [8392](8392-closed-folder-fails-other-paths.md) and [8490](8490-forget-takes-files-that-are-there.md).

**How they showed.** A folder that was closed behind XRootD kept another origin from being retired. At a plain HTTP server that answers 403 for folders, `tess admin forget ORIGIN FOLDER` failed.

**Cause.** Only an archive that is a folder said which path was closed, so a server's refusal was taken for a failure of the whole listing.

**Fix.** For every kind of archive, a refusal that comes before anything has been listed is that path's. A lapsed credential then refuses each path. That is safe, since a refused path counts neither as a copy nor as proof that there is none.

**Test.** `datasets.TestAPathThatAServerForbidsFailsNoOther`. The script of 8498 was rerun on a real XRootD server.

**Cost.** None.
