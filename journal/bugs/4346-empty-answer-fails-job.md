# 4346: one empty answer from an archive failed a job

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A front end answered one read with status 200 and no bytes. The copy was set aside, and the job failed.

**Cause.** An answer was compared with that for a name which no file has only if it was text.

**Fix.** It is also compared if it is empty, if it is whole and of another size than was asked for, or if a listing was answered with a plain success. A copy is set aside for its size only if a second answer agrees. That also ends [4350](4350-folder-becomes-empty-file.md).

**Test.** `TestAPageIsNotTakenForAFile` and `TestOneEmptyAnswerSetsNoReplicaAside`.

**Cost.** One more request for each look at an empty file.
