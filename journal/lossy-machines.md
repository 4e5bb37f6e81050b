# Lossy links, power cuts and moving programs, on separate machines

## The questions, written before the runs

1. **Do the promises of 0.9 hold through the three failures at once,** over long links that lose 0.2 to 1% of packets of 1,500 bytes, with power cuts and partitions?
   A proxy on one machine loses no packet, and a killed process keeps its page cache. No earlier run on separate machines had both loss and power cuts, or a deep queue.
2. **Does a program saved with `--auto-save` go on rightly on another machine,** and what does it lose to a notice, a power cut and a destroyed machine? So far every move was between pilots of one kernel.
3. Does a Python pool go on when a machine that holds its slots is lost?

Nineteen machines with about 50 cores answer these: two for each region's servers, so that they can lose power apart, and one or two for its pilots.

The faults were fixed beforehand. Beside the ordeal's own, the joining region is cut off for 12 s at 60 s, and the farthest for 45 s at 240 s.
Power is cut on an origin with a store at about 80 s, on all five matchmakers at 110 s, on half of the joining region's servers at 180 s,
on all the servers of the farthest region during its cut, and on the other origin with a store at 310 s.

One more question was added after the first night, which has no regional stores: **does `harsh-night` pass with real power cuts?** On separate machines it [never has](heavy-machines.md).
