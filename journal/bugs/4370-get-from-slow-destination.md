# `get` of dropped outputs failed while their destination was slow

**Found by** an independent model tester of the operators' tools.

**How it showed.** The destination took 5 s over each request. `get` said that the stores were unavailable.

**Cause.** A store was silent while it waited for the destination, so the client took it for dead after 3 s.

**Fix.** It sends heartbeats while it looks for the object, then each file as it comes, and a header that tells the client to expect pauses.

**Test.** `TestWhatHasComeFromADestinationIsSentAtOnce`, `TestABodyThatIsSaidToHaltIsWaitedForUntilItIsStuck`.

**Cost.** A store that freezes in the middle of such an object is given up after a lease. Older clients ignore the header.
