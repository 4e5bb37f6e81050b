# A last write that fills the disk commits short output

**Found by** an independent model tester of pilots.

**How it showed.** With the pilot paused, a program's last write took the disk's last room, and it exited 0 at once. 3.9 of 5 MB committed.

**Cause.** The supervisor looked every 50 ms, and not when the program ended.

**Fix.** It looks once more before it sends the result.

**Test.** `TestADiskThatTheLastWriteFillsSpoilsARun`.

**Cost.** None.
