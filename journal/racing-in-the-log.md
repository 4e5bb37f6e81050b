# Several live attempts of the same steps

[Racing stragglers](stragglers.md) needs two attempts of a job to be live, and the log allowed one. Cut-off regions will need the same, so the log's part knows nothing of stragglers.

## The rule

A binding may name a live attempt that it races. The first to finish stops the others in the same command. An attempt that ends in any other way while another lives is **outlived**, and changes only the books.
That is one field of a binding, behind the gate of release 0.7. Names needed no change, since outputs, parts and saves already carry the attempt's number.

| Question | Options | Chosen, and why |
|---|---|---|
| What does a failure in a race cost? | A try each; nothing for a racer; nothing but for the last | The last. Two failures of one bad program would use two of its three tries, and a racer that is left alone is the job's only attempt. Races are limited to three, and none follows a failure in one, so a bad program still ends. |
| A trim during a race | Refuse it; trim both; stop the others | The oldest attempt's trim stops the others, and theirs are refused. The pilot has given the steps up before the log hears, so a refusal would waste the long attempt. A racer on notice must not be able to stop it. |
| A merge that races, and finds a part lost | Run the piece again at once | Ignore it while another merge lives, which may have the part already. The scheduler races no merges, since it cannot tell how long one should take. |
| Who pays for the loser? | Nobody; its owner | Its owner, as for a reclaim. A new leader recalls fair share from the books, so anything else needs a third column there. The model loses 0.15% of slot time this way. |

## Saves were the hard part

Caches keep three attempts' saves, so the guess was that racers could simply save. But a job resumes from the **highest attempt** that has a save, and caches repair, copy out and keep that one first.
A racer that saved once and died would hide hours of its rival's later saves. The same holds for a losing racer's part.

| Option | Fault |
|---|---|
| Leave the racer out of the next binding's list | A loader takes anything up to the newest listed attempt, so the next attempt after that finds the stale save again. Caches would still look after the wrong one. |
| Order saves by progress | Only steps can be compared. A program's own state cannot, and run time is no measure on uneven machines. |
| Race only jobs with no save ahead | Built first. It leaves out a job that saves and waits behind a slow link, or has no faster machine nearby: 1.454 (2.22) against 1.421 (1.70) on 36 seeds of `heavy-night`. |
| **A racer loads, and never saves** | Chosen. If it would have had saves to make, the leader stops it when its rival ends unfinished, so a reclaim still costs one save. Its part goes to the stores, where a tombstone removes a loser's. It needs a pilot of release 0.7. |

## Checks

The queue's two property tests now bind racers at random, with right and wrong steps. Of four faults put into the code, they found three; a trim that left its racer live needed a test of its own.
The history checker used to take any later binding as making a winner stale. It now excuses only one that is marked as a race, and demands in turn that its rival was live and that neither outlasted the other's finish.
Losing racers are left out when it measures what a reclaim cost, or their binding would have excused the work lost after it.

## What a cut-off region still needs

This was the plan. [The stock](stock.md) was built otherwise.

A stock attempt can be an ordinary live attempt, beside which the centre binds a racer. Commit, cancel, hold, retry and restore then work as they do here. Three things are missing:

- An attempt is bound to a pilot. A stock needs a region in its place, and its own number for each relay that may hand it out. The limit of four live attempts allows for two relays and the centre.
- Both sides of a cut of hours must save. They use different caches, so only the stores' copies and the choice at resuming conflict. A binding would have to list the attempts to pass over.
- The dispatcher and the scheduler keep one rival for each attempt, though the log allows three.
