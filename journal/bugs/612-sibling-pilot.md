# A job read another pilot's jobs inside a mount

**Found by** an independent model tester of sites and logins.

**How it showed.** Two pilots of one account had their folders under a `--mount`, and a job of one read a private job of the other.

**Cause.** A pilot hid only its own folder.

**Fix.** The folder that holds a pilot's `--dir` is rebuilt without the other pilots' folders, so later ones never appear. Still open: a pilot of the same account whose `--dir` lies elsewhere in the mount. Nothing says where to look for it, and a mount may be too large to search.

**Test.** `TestOtherPilotsFoldersStayHiddenInAMount`, `TestAPilotFindsThoseBesideIt`; `TestAPilotFindsThoseElsewhereInAMount` is expected to fail.

**Cost.** As for any secret inside a mount.
