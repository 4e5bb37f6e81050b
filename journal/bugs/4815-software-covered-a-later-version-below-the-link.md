# Software still covered a later version that had a folder of the same name

**Found by** an independent model tester of the clients.

**How it showed.** Software from `1.2/env` named `current/env`. The site moved the link to 1.3 and removed 1.2, and a job read 1.2's bytes in `1.3/env`.

**Cause.** When one path had gone, the fix of 4735 compared only the last names, to allow for a machine that has the same folder on a disk of another name.

**Fix.** It also refuses if the machine shows one folder that holds both places. The first has then been removed, and is not merely named otherwise.

**Still open.** Once the link has moved, every job of that software fails at that site, even one that never follows it. To leave the second path out was rejected: a program that does follow it would mix two versions in silence.

**Test.** `TestSoftwareDoesNotCoverALaterVersionsFolderOfTheSameName`, whose last part is expected to fail.

**Cost.** Such software must be added again.
