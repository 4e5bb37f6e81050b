# A job read another pilot's jobs inside a mount

**Found by** an independent model tester of sites and logins.

**How it showed.** Two pilots of one account had their folders under a `--mount`, and a job of one read a private job of the other.

**Cause.** A pilot hid only its own folder.

**Fix.** The folder that holds a pilot's `--dir` is rebuilt without the other pilots' folders, so later ones never appear, and so is each shown folder above it. An account's pilots on a machine also list their folders in a private folder in `/tmp`, and each sandbox covers all that are listed, wherever they lie.

**Left open at first.** A pilot of the same account elsewhere in a mount, if it starts under a job that is already running, in a folder that had other files or cannot be rebuilt; or on another machine; or on a disk that was silent when the job began. A cover that is added later does not reach a mount namespace that the job has made. An attempt that needed no search failed: a work folder with a random name, inside one that its owner may not list. `ls` was refused, but a program of that account listed it from a user namespace of its own, which jobs must be able to make for Apptainer. Refusing every `--dir` inside a mount would stop the common layout of one mounted scratch disk.

**Test.** `TestOtherPilotsFoldersStayHiddenInAMount`, `TestAPilotFindsThoseBesideIt`, `TestAPilotFindsThoseElsewhereInAMount`, `TestAPilotThatStartsInANewFolderAboveStaysHidden`, `TestKnownPilotsStayHiddenAnywhereInAMount`.

**Cost.** As for any secret inside a mount. Each job lists the folder in `/tmp`, which stays there. Pilots of 0.5.0 are not in it.

**Since.** Mounts are [shown whole](../mounts.md), and the code and tests named here went with the views that caused this. Of two pilots on a machine whose mounts disagree, the later is refused: `TestOfTwoPilotsWhoseMountsDisagreeTheLaterIsRefused`.

**Pilots that cannot be asked.** As it starts, a pilot now searches its mounts for this account's pilots' folders, and refuses one that would show any (`TestAMountThatHoldsAnUnseenPilotsFolderIsRefused`). That finds dead pilots, and those of other machines.
The search ends after four levels, 2,000 folders or 5 s, since a mount may be vast. A folder that is deeper or made later is still shown, and so is a token, which has no name to search for.

**Since 0.9.** Pilots [leave a record, and refuse a shared file system](../account-secrets.md).
