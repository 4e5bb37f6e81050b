# 312: a sick origin was asked again for every run

**Found by** an independent model tester of the archives.

**How it showed.** With one archive answering 504 after 20 s, two of four 30 MB files had not arrived after 120 s, though the other origin was sound. One file that hung at a busy origin did the same.

**Cause.** An origin was avoided only until it answered a probe, and its process was well. Nothing was remembered for a file.

**Fix.** A cache remembers what each failure cost. It asks that origin last for eight times as long, and for that file for a hundred times.

**Test.** `cache.TestAnOriginThatIsSlowToFailIsNotAskedForEachRun`.

**Cost.** After one slow failure, an origin's share of the load goes to the others for some minutes. The first wait for a file that hangs is as long as before, since it may be on tape.
