# Stores in regions

## The problem

Every output crossed its region's link before its job could commit, and 270 MB a job fills a link of 10 Gb/s. A chained task then brought the same bytes back.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where a store stands | Infer it from its site; its token says | The token. A central store may well be at a site that lends machines. |
| What "near" is | Measured round trips; three steps: the region, the centre, another region | Three steps. What is scarce is a link, and all stores must rank alike or they would copy and drop for ever. |
| How readers find an output | Ask all 43 stores; log the two stores; log their regions | Regions, and nothing for the centre. Names would go stale at each repair, and within a region the object's name gives the order. It is only a hint: a reader goes on to all the others. |
| How stores know an object's home | A field in the packs; read it from the holders | The holders: the region that has most, and the centre only if no region has any. Letting the centre win by numbers would take a lone regional copy away after each outage. |
| Room and speed in choosing which surplus copy goes | Use them; leave them out | Left out. Each store sees them at a different moment, so each could think the other's copy the surplus one. They decide where uploads and repairs go. |
| Bringing home what went to the centre during an outage | Move it; leave it | Leave it. That would be a second crossing for bytes that may never be read there. |

The price is that a whole region can now take committed outputs with it. A third, central copy would undo the gain; delivery is the way to have one.

## What else had assumed that stores are central

- **The log's keepers** preferred central stores only as a last tie-break, so a regional store that once stood in kept its place, and its link was in every answer.
- **Saves.** A resume asked every store, and would have waited for each region that was cut off. Saves and handed-over parts now use central stores only.
- **Repair** went to the next store as soon as one failed, so a restart in the middle of a survey sent a region's outputs to the centre. It now waits for a nearer store for eight tries, about its grace.
- **Surveys** asked every store about every object. Other regions are now asked only about what lacks a copy nearer: 80 questions and not 200 for 40 objects among six stores.
- **Greetings.** All stores asked all for their whole standing, several times a lease. Asking far ones briefly, every fifth round, still took 11 kB/s of an idle link in a replay with nine stores, and each that timed out cost a handshake.
  They are now asked once a lease, in the background, and at once on news. Idle links in the same replay then carried 7 kB/s.

Still so: a group of one or two matchmakers needs all stores but one to take office, and a restore hears all. A region with two stores that is cut off holds up both.

## Checked

`e2e.TestOutputsCommitAndAreReadWithinTheirRegion` writes 80 MB and reads it in a chained task, with under 10 MB on the link. When the cache took its turn at the link's cap for its own region's store, the chain did not end in two minutes.
The scenario `faults` has no regional stores and must stay as it is, so `regional-faults` was added beside it.

All replays ran at about 50 slots on a saturated machine, so their times mean little. `regional-faults` broke no promise on seeds 11 and 4712, nor `skims` on 4711 (1.56 times its bound).
`skims 11 --scale 0.05 --data 0.3` has a region with a link of 56 kB/s, and was run five times as the code changed:

| Run | Result |
|---|---|
| First | Stopped after 900 s with three jobs left. Outputs [waited behind a part](uploads-in-turn.md). |
| Second | 1.11 times the bound, before deliveries were replayed. **P4 was broken:** that region fetched 5% of its bytes twice, with its link full both ways. I suspected the greetings, and did not prove it. |
| Third and fourth | All jobs committed, but deliveries from that region never ended. A store that fetched an output for delivery began again at each silence. |
| Fifth, with such fetches resuming | No promise broken, with 2.1% fetched twice. 1.84 times the bound, and 1.56 to the last delivery. One job was alone for the last two minutes. |
