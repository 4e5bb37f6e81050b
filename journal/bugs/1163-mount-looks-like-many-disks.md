# A rebuilt mount looked like many file systems

**Found by** an independent model tester of the fixes.

**How it showed.** With `--dir` in a mount, `find -xdev` and `tar --one-file-system` skipped its subfolders, and the short result was committed.

**Cause.** The rebuilt folder was a tmpfs, so its entries were on another device.

**Fix.** It is a folder on the sandbox's own disk, and is rebuilt only if that is the device of the original. Otherwise it is shown whole and its secrets are covered. Pipes and sockets are listed as such.

**Test.** `TestAMountThatHoldsASecretIsOneFileSystem`.

**Cost.** This reopens part of 602 and 612: on another file system than `--dir`, a secret that is replaced or made can show to a job that is already running, as in 0.5.0. No folder can be made on a device that the pilot may not write to. There a root pilot's jobs also cannot enter a mount that is closed to others. The folder above a `--software` path is still a tmpfs, as in 0.5.0.
