# A history is given up only on proof

## The problem

Release 0.9 let a majority of the matchmakers go on [on the stores' word](testimony.md), and let a restore say that nothing was lost. Both believed any store that had a copy of the log.
The table of faults allows one old disk among the matchmakers and one among the stores, and the guide puts both on one machine. Independent model testers lost confirmed tasks so ([6401](bugs/6401-old-machine-outvotes-history.md)),
and found five more routes. The simulation had missed them all, since its stores were one sound register.

## What cannot be had

Take three machines. Machine 2 stops at time T. In one world the others go on, machine 0 is then lost, and machine 1 returns from its snapshot of T. In the other all three lose power at T, and machine 0 stays away.
Machines 1 and 2 have the same bytes in both. So no rule can both survive an old machine and elect a leader by itself after a full stop without a site. Release 0.9 promised both.

## Options

| Option | Verdict |
|---|---|
| Always hear every store | Safe and simplest. But with a site lost, each restart of a matchmaker would need an operator, and so would each restart of a sole matchmaker beside a silent region. Not built. |
| Confirm on three sites | It needs four sites to bear the loss of one, and every answer would wait for the third. Not built. |
| Let relays and caches confirm the point | All of them may be down or old, and they hear of a point late. That is a sample, so it is kept only as evidence against. |
| Notice a rollback by inode numbers or the clock | A snapshot of a whole disk keeps the first, and a long power cut looks like the second. |
| **A store says whether a leader has vouched for its process** | Chosen. A process that has run since then has forgotten nothing, whatever disk it began with. |

One function, `hiders` in `logtail/witness.go`, now serves testimony and a leader in doubt. A silent zone is done without only if all the others are current.

For [6403](bugs/6403-old-disk-asks-too-few-stores.md) we first put a hash of the list of stores in each committed point. That was wrong for idle grids: a disk learns that an entry is committed only with the next,
so after a power cut every member would have seemed to know the wrong stores. A member now reads the directories in its own unapplied entries, and testifies only if its log reaches the stores' point. That needs no field.

For a restore we first skipped numbers unless every store was current. One restarted store then made a new dataset's first version 31537007, though the other two proved that nothing was lost.
Numbers now go on if every store answers and all but one zone's are current. With `--without` they always skip, which also covers most of [6411](bugs/6411-removed-stores-run-on.md).

## The model

`logtail/model_test.go` has members, stores, two leaders and a restore. Stores are real `Chain`s and leaders real offices, and testimony and the restore's verdict are the product's functions.
Raft is reduced to writing a log to any majority. A disk may go back to any earlier entry, or be empty. A search visits every state, the nearest first.

| Grid | States |
|---|---|
| Three machines, two elections | 99,655 |
| A store joins | 64,664 |
| Two stores at one site, which goes back | 48,109 |
| A store is removed | 14,323 |
| A sole matchmaker | 12,035 |
| Two stores are removed, and one joins; no election | 6,798 |
| Five matchmakers, two of them old | 5,630 |
| A store is declared lost, and returns | 122,350 |
| Grids whose one site can confirm alone: two sites, a second joins, a third leaves, the group grows | 290,078 |
| Every store is old; only the restore is judged | 2,968 |

That takes about three minutes of one core, with the searches for old bugs. With one more task allowed in each, 2.2 million states passed in under six minutes on three cores.

We ran it once on the code of 0.9.0 itself, with a small adapter. It found a breach of each kind: a leader elected or in office without a confirmed entry, a store shut out, and a restore that boasts.
In the project, a switch puts each of eight old rules back, and the search must find that rule's bug.

Its first run on our fix failed, three times over:

- **A store with an old disk forgets the new leader's claim,** so a paused leader could still confirm on it. Nobody had reported that ([6410](bugs/6410-old-store-forgets-a-claim.md)).
- **Removing a store ended a leader's doubt,** since fewer were then left to hear. We first refused such removals, which stranded a sole matchmaker that had lost two stores. The leader now goes on counting a removed store as one that could have confirmed an entry with another. A later leader does not, so that needs an old disk, a lost store, a silent one and a second start.
- **A paused leader can have one more entry confirmed between a testimony and the claims.** The new era then never serves, and it takes a restore, which finds the entry. That was known (118), and the model now allows for it.

It does not have entries that are not committed, a second fault after repair, what follows a restore, or the bystanders. The two seeded simulations and tests on processes have those.

## Cost

- After a full stop from which a site does not return, the matchmakers wait until an operator runs `tess admin quorum lost`. So they do if a second machine reboots while a site is lost. Release 0.9 went on after about 4 s.
- A grid of one or two matchmakers waits likewise if it restarts together with a store while another is silent, or if two stores are empty.
- A claim waits for one round of heartbeats, beside the store's own sync.
- A restore after the stores have restarted, or with `--without`, skips ids, and gives up what is left of the seeds that are counted for the whole grid. It waits up to 3 s for servers that hang, and testimony up to 2 s.
- Two stores of one site must not both have restarted, or testimony waits, unless the current stores show that the two cannot have confirmed anything alone ([8412](bugs/8412-old-site-of-two-stores.md), [8551](bugs/8550-8551-a-site-goes-back.md)).
- A restore that skips seeds leaves each user none to spare ([8410](bugs/8410-seeds-after-a-restore.md)).
