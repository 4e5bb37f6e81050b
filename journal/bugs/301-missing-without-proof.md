# 301, 309: "not found" was believed

**Found by** an independent model tester of the archives.

**How it showed.** An empty mount, a broken link, an absent bucket or a server that cannot list gave half a dataset with exit 0, and failed sound jobs for good.

**Cause.** Each kind of archive passed its server's "not found" on as final, and the leader took it for "this origin has none of it".

**Fix.** One wrapper around every archive lets "missing" out only if the nearest folder above has other entries. Otherwise a read waits and a listing is refused with the cause. The leader refuses a named folder that is empty, and an empty folder that has had a catalogued file. Text after a listing's XML fails it.

**Test.** `archive.TestMissingNeedsProof` and the others in `proof_test.go`, `datasets.TestADatasetIsWholeOrRefused`.

**Cost.** One listing of the parent for a missing name, shared for a second. A job whose file was the last of its folder waits until `max_wait`. Folders and patterns are refused while one origin is plain HTTP. `ListResponse` has new fields.

**Second fix.** An empty mount below the named folder gives the same answers as an unused folder, so only the user can tell. `dataset add` now refuses any empty folder that its paths or patterns reach, until `--skip-empty-folders` is given. The same test shows it. It costs one more try wherever an archive has unused folders, and two new request fields.

**Third fix.** A folder that is empty on one XRootD data server and has entries on another is refused too, until `--skip-empty-folders` is given. `xrdfs rm` leaves the same on a sound cluster (1103), so that costs such clusters the option. `datasets.TestAFolderThatIsEmptyOnOneDataServerNeedsTheUsersWord` shows it.

**Beyond any fix.** Names that Apache or nginx hide are in no answer that those servers give.
