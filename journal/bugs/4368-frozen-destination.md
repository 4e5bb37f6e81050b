# A frozen destination held up other users' inputs

**Found by** an independent model tester of the operators' tools.

**How it showed.** Jobs read 400 dropped outputs from a server that was frozen. Another user's job over a file of the sound archive waited 145 s.

**Cause.** The files took all of a cache's places for staging. Only those that their source calls stalled give theirs up, and a store never said that.

**Fix.** A store says so after a second's silence from the destination.

**Test.** `TestTheReadingOfADroppedFileOutlivesItsRequestsAndTellsOfAStall`.

**Cost.** None measured.
