# A damaged state kept a small disk full

**Found by** an independent model tester, in a history run with matchmakers' disks of 300 MB. The check of 0.7 had seen it once, and went round it by deleting the folder.

**How it showed.** A matchmaker set its damaged state aside, copied the others', and a minute later ran out of room. It then waited for good, and `tess grid --check` went on failing.

**Cause.** A state that is set aside is removed if the disk lacks room for three times its size. That size was the sum of the files' lengths. Pebble reserves 35 MB for each write-ahead log without lengthening it:
a live state of 16 MB took 212 MB.

**Fix.** The state is measured by its blocks.

**Test.** `TestADamagedStateIsMeasuredByTheRoomThatItTakes`.
