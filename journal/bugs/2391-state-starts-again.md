# The state's transfer to a store kept starting again

**Found by** a model's check of the promises on slow links.

**How it showed.** After a restore, users waited for as long as the stores' links stalled now and then.

**Cause.** By reading, the transfer ended with the call that carries entries, and with its own connection, after 5 s of silence.

**Fix.** It outlives that call, and bears a stall of 30 s.

The first form was then run again, with links that were never mended: each store's carried 200 kbit/s behind a queue of 1.5 s. `restore` itself failed in 3 runs of 3, at that rate and at twice it, since its pings waited behind the log while TCP recovered from losses. It now fetches with no pings, under its own limit of a minute for each message. With a state of 1 MB, for which the link needs 40 s, the restore then took 49 s and users were served 55 s after the start. At 400 kbit/s and 2 MB the times were 49 s and 48 s. The same runs found [4240](4240-large-entry-on-thin-link.md).

Users still wait for one whole transfer. That is no fault, since nothing may be confirmed that two stores lack.

**Test.** `TestAStatesTransferOutlivesTheCallThatBeganIt` and `TestARestoreBearsALinkThatStalls`.

**Cost.** If a leader freezes halfway through a state, its successor's state waits 30 s at that store, where it waited 10.
