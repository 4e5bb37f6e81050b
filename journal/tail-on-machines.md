# The tail, the time of a match and a long cut, on many machines

## The questions, written before the runs

1. **Why did a typical match take 0.26 and 1.16 s on real machines, and the slowest 1% take 25 s?** One machine shows 0.03 s, so only separate machines can tell.
   Our guess is the measure. It takes a program's end from the pilot's clock and the next binding from the leader's. If the leader's clock is behind, the binding that filled the slot seems to come too early, and a later one is timed.
   The nights with the slowest matches also had the quickest commits, which fits. A night of 1,000 slots on 28 machines answers this, if each machine's clock is measured.
2. **How long is the tail of a real night of 8,008 slots, once the leader no longer gives up living attempts after a cut?** The machines' own pauses are recorded this time, since a lease of 2 s cannot tell them from a bug.
   That needs about 110 machines with 550 cores, as [before](where-the-time-goes.md#the-rig).
3. **Do the three failures hold through a long cut, with the default lease of 60 s?** Every earlier night on separate machines had a lease of 2 or 3 s, and a proxy's cut on one machine never runs the kernel's timeouts. About 20 machines answer it.
4. **What does the final planner take at the full size, in the model?** One such night takes over two hours on a machine that other work shares. Two quiet machines of 32 GB each run one seed.
