# Caches that are cut off from a source

## The problem

A cache that could not reach an origin or store stepped aside. That left three bugs, all found by independent model testers. Two caches cut from different origins took turns, and 16 of 48 jobs committed in 30 leases ([1589](bugs/1589-caches-taking-turns-crawl.md)).
Stepping aside took 5.4 leases with five stores ([2011](bugs/2011-cut-off-cache-is-slow-to-step-aside.md)). A cache cut from its peers and one source never stepped aside ([2008](bugs/2008-cache-that-cannot-call-out.md)).

**A wrong guess:** that [comparing rates](slow-parts.md) would end them, with a cut as a rate of zero. In 1589 both caches would be outliers, and in 2008 there is no peer to compare with.

## Options

| Option | Outcome |
|---|---|
| Step aside sooner | Not built. It leaves the turns, and each change of owner costs a refetch. |
| Have a peer fetch the run | Not built. The peer would need the table of runs, and its word would stand for a new file's hash. |
| **Race each connection with one through up to three peers, which only pass bytes** | Kept. The owner, the link's window and the origin's certificate are unchanged. The case of 1589 passes, and that of 2011 takes 2.4 leases, one run each. Turns, recalls and vouching went, with their two routes. |

A cache that reaches no peer cannot tell their death from its own cut. Its readers and the leader can. So it refuses waits with an error of its own type, on which a reader tries the others, and otherwise keeps asking until `max_wait`.
The leader drops it only if another cache of the region still reports.

## Cost

A detour's bytes cross the region's network twice and are encrypted twice; I did not measure its speed. Caches of release 0.6 offer none, so during an upgrade a cut-off cache with only such peers waits.
A way that connects and then carries nothing gets no detour.

## The last cache fetched nothing for its readers

The first version refused every wait at once. So with one of two caches dead and one origin down, no cold block could be read from the other origin either. Staging still worked, which hid it from plain jobs.
The assertion that such a cache stays had been dropped from its test. An independent model reviewer put it back, and then saw `tess cat` hang for all of 20 s on a real grid.

Such a cache now keeps a reader for as long as a block comes within each quarter of a lease, and the same read takes under a second. A reader of a cache that really is cut off loses that time before it turns to another; the case of 2011 still takes 2.4 leases.
Going by the leader's word that the cache is the last was not built, since it would fail with no leader.
