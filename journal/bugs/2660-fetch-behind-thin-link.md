# A fetch gave up while its client's other fetches filled the link

**Found by** a fault test on many machines.

**How it showed.** Behind a link of 5.7 Mb/s, `tess get` said that stores were unavailable while they were sending it other outputs. A shaped loopback with a short queue showed the same after 35 s, for 24 outputs of 2.5 MB.

**Cause.** Each fetch gave up 30 s after its own last progress.

**Fix.** A fetch that times out or breaks counts that time from the last bytes that the same store sent of another object. Counting only timeouts was tried first, but a store also resets the lanes of a transfer that does not begin.

**Test.** `TestAFetchOutwaitsTheOthersThatFillItsLink`.

**Cost.** A store that hangs on one object is given up later, while it goes on sending others.
