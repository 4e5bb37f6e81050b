# The state's transfer to a store kept starting again

**Found by** a model's check of the promises on slow links.

**How it showed.** After a restore, users waited for as long as the stores' links stalled now and then.

**Cause.** By reading, the transfer ended with the call that carries entries, and with its own connection, after 5 s of silence.

**Fix.** It outlives that call, and bears a stall of 30 s. Users still wait for one whole transfer, since nothing may be confirmed that two stores lack. The first run was not repeated.

**Test.** `TestAStatesTransferOutlivesTheCallThatBeganIt`.

**Cost.** If a leader freezes halfway through a state, its successor's state waits 30 s at that store, where it waited 10.
