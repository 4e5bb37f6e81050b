# A link out of software ran the machine's program

**Found by** an independent model tester of the clients.

**How it showed** `env/bin/sort`, a link to `~/build/sort`, led nowhere in the job, so `/usr/bin/sort` ran and the job committed.

**Cause** Every link was stored as it stood.

**Fix** Each link is judged as a job would follow it. One that would miss its target is pointed at where jobs see it, or replaced by the target. Links into the machines' own folders, and those that lead nowhere, stay. One to a folder around the software is refused.

**Test** `TestSoftwareLinksLeadToTheSameFilesInAJob`.

**Cost** Such software is larger, by its links' targets. The time, a few system calls for each link, is not measured.
