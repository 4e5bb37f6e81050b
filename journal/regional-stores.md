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

## The exact rules in release 0.7

### Stores

An upload goes to the nearest store, so it crosses the region's link at most once. That store passes it on as it arrives to the nearest one at another site,
and returns both receipts. A store that would be 90% full leaves new objects to the others while two of them are not. Give each store's token its `--site`. Run three central stores or more: with two in all, nothing
commits while one is down.

With `settings.copies: 3` in grid.yaml, the store makes a third copy before it answers an upload, and repair and `tess grid --check` count to three.
An output then survives a lost disk together with damage that the scrub has yet to find, for half as much disk again. A commit still needs only two stores. The setting can be changed at any time.

### Stores in regions

| A job's region has stores that are up and have room | Its output goes to | It crosses the region's link |
|---|---|---|
| At two sites | Two of those | Never, until it is fetched or delivered |
| At one site | One of those, and a central one | Once |
| None | Two central ones | Once |

Other regions' stores are the last resort. The commit records the regions that have the output, and readers look there first, the nearest first. A cache reads from its own region's stores
outside the link's cap. Users' uploads, spare copies of saves and the matchmakers' log stay on central stores. A commit still needs the leader, so what a region finishes while it is cut off commits when it is back, and what only it has cannot be read until then.

An output survives the loss of any one site, but **not that of a whole region** that has both its copies. A regional store holds the same keys as a central one, so put it only at a site that you trust entirely.
