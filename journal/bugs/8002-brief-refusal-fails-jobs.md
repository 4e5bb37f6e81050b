# 8002: a folder that was closed for some seconds failed its jobs for good

**Found by** an independent model tester.

**How it showed.** A subfolder of an archive gave "permission denied" for ten seconds, as a mount does when its ticket lapses. All 12 jobs failed at once, and `tess grid --check` passed.

**Cause.** That error, and XRootD's "not authorized", were classed with paths that can never be served. So a mirror that refused also counted as having no good copy, in a first read or a drain.

**Fix.** A refusal is an error that may pass, as HTTP's 403 already was: jobs wait, and the check names it. When copies are compared, a listing that cannot describe a file no longer condemns it. The read decides.

**Test.** `archive.TestAClosedFolderOrFileMakesReadersWait`, `archive.TestXRootDsRefusalSaysNothingOfAFile` and `origin.TestACopyThatItsServerRefusesIsNotCalledBad`.

**Cost.** A job whose file is closed to the origin for good waits until somebody mends that or cancels it. `dataset add` of a closed folder now tries for 30 s, and exits 75 with the cause.
