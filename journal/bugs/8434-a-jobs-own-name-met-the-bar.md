# 8434: a job that asked for its machine's name failed under `grid-only`

**Found by** the model that tested the fixes of images, reuse and bars. The fix of 7204 caused it, and it was never released.

**How it showed.** On a machine whose name is only in DNS, `git commit`, `hostname -f`, `hostid` and Python's `socket.getfqdn()` each ended their job, which failed after three tries. All do well without an answer.

**Cause.** Their question went to the name server, which [counts as a bar](../what-counts-as-a-bar.md).

**Fix.** Under `grid-only`, jobs see an `/etc/hosts` that has the machine's name. Its address is on loopback, where alone such jobs can be called.

**Test.** `sandbox.TestAProgramThatIsKeptToTheGridFindsItsMachinesName`.

**Cost.** If the name had to be added, later changes to the machine's `/etc/hosts` reach jobs only when the pilot starts again.
