# Where the time goes

## The questions for many machines, written before the runs

One machine replays about 1,100 slots, and only saturated. The model is the only thing that has run `real-night` at a size where its links, and not a few jobs, set the finish.

1. **Where does the time of a real night of 8,000 slots go,** with real round trips, lost packets, and links, archives, caches and sites held to their rates?
2. **What do real machines pay there that the model does not?** On one saturated machine it ended 22% too soon, and that could not tell a slow product from a starved harness.
3. Does every promise hold at that size, with the night's crashes, which had never been spread?

About 530 cores answer them, at 20 ms of CPU for each slot-second with twice that to spare. A rehearsal of 400 slots on a dozen machines comes first.
