# What was hidden from jobs was worked out once

**Found by** an independent model tester of the known limits.

**How it showed.** Jobs read a hidden file that was renewed or made later, also through `--cvmfs REPO=FOLDER`. After one was deleted no sandbox could be built, or a folder appeared in its place on the host.

**Cause.** Secrets were resolved at the pilot's start, against the host's mounts only, and covered by mounts, which the kernel drops when the file is replaced.

**Fix.** They are resolved for each sandbox, against the sources of all its mounts. The folder that holds one is rebuilt from its other entries, so nothing new appears in it. Every file that a link has led to stays hidden. `/etc/tess`, the folders that the pilot works in, and a secret in a folder that the pilot may not list are only covered.

**Test.** `TestASecretStaysHiddenWhateverBecomesOfIt`.

**Cost.** For a secret inside a mount: a listing for each job and a mount for each entry beside it, and running jobs do not see what is added to that one folder. Not measured.
