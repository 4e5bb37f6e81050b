# 8820, 8821 and 8824: what continuing and asking again broke

**Found by** an independent model tester, who attacked the fix of 6902 and 6903.

## 8820: two versions of a file were joined

Two servers took turns behind a front that gave 1 MiB an answer, and one had an older version of the same size. A job committed the sum of the mixture. 0.9.0 does this too.

**Cause.** No stamp was compared after a short answer, and two absent stamps counted as equal. The second reading mixed alike, so it agreed.

**Fix.** Answers are joined only on proof (`archive/resume.go`). Either both state the same strong validator in the sense of RFC 9110, or the bytes will be checked against an adler32, a hash or a tree that is already known. Otherwise the reading fails with the cause, and starts again.
Stamps alone would have refused sound mirrors whose ETags differ, even for files with checksums. Overlapping the pieces proves nothing, since versions may differ anywhere.

**Cost, left open as 8839.** A file with no checksum, at an archive that states no version, must come in one answer. If every answer ends early, it is read again and again while its jobs wait. If one falls silent midway, it waits six minutes.
A server that gives two versions the same strong validator is still believed, as nginx does for two writes of one size within a second.

## 8821: spares swamped a busy archive

An archive that served 8 readings a second got 1,334 requests where 480 were needed, and its queue grew from 29 s to 96 s.

**Cause.** Each request that waited made its own spares, which lengthened the wait of all others.

**Fix.** An archive's requests share one budget (`archive/spares.go`). No spare goes while the archive is answering earlier requests, and at most four in ten seconds are in vain. One that is answered passes its turn on at once, so many lost requests still recover together. The same case now takes 504 requests and 62 s; 0.9.0 took 61 s.

**Cost.** A lost request waits for its turn behind others that are silent, such as those for files on tape: 2.5 s for each.

## 8824: one break blocked a file at an archive that ignores Range

**Cause.** The look at the place of the last break took "ignores the range" for an unreadable place.

**Fix.** That error has a class, which ends the tries to continue and lets the next pass begin. Such an archive's file with a lasting bad place is read up to there each time, as in 0.9.0.

**Tests.** Those that name these bugs in `archive/resume_test.go` and `stalls_test.go`.
