# The heavy night on separate machines

## The questions, written before the runs

1. **Does a cut-off region keep its promises when its servers lose power during the cut?** A relay notes each handout, and a regional store gives a receipt, only after a sync.
   On one machine a killed process keeps its page cache, so a missing sync cannot show there, and a proxy's cut is not a real one: the kernel's retransmissions and timeouts never run.
2. **Does the model's heavy night hold with real bytes?** One machine has replayed it at only 50 and 100 slots. At 1,000 slots it has over 250 servers and pilots, and they [compete for cores](overload.md).

About fifty small machines answer both: three for each region's servers, so that its two stores and two relays can lose power apart, and a few for its pilots.
