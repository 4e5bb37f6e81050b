# Filling a link while its caches serve

## The problem

On [8,008 real slots](where-the-time-goes.md) links carried 42% of their rate while the slots were busy. That run's logs clear the new leader: a region's intake rose to 89% in the same 15 s
in which its last cache's network card ceased to be full, at 450 s in one region and at 525 s in another, under one leader.

## The questions for many machines, written before the runs

One machine's shaper gives each connection its own turn and drops nothing, so it cannot show what a full card does to small requests.

1. In which step does a fetch lose its time while the card is full, and does covering the lag of requests fill the link? One of two like regions keeps the old rule, on 2,004 slots and 27 machines.
2. What does the leader spend four cores on?
3. What do commits wait behind after a cut?

After two runs on 27 machines, these need the 8,008 slots of the first study, since there the limit is that of seven regions and 49 caches:

4. With cards that queue and drop nothing, as real ones do, how far is the model from a real night?
5. On the first study's own rig and folder, what has become of its 2.00?
