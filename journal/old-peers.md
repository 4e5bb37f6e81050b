# Which old releases may run beside this one

**Problem.** Release 0.6 could be mixed live with 0.4 and 0.5. That took eight gates in the log, asked in about 40 places, and fallbacks in the client, the check, stores,
origins and caches. Each feature had two behaviours, of which tests ran one. Two open bugs existed only in such mixed grids. tess has never run in production, so nobody needed it.

**Decision.** A live upgrade starts from 0.6.0. A grid of 0.4 or 0.5 is stopped, and opened whole. One gate is left, `queue.Nights`.

## How an old peer is refused

Old releases do not say which they are, except servers from 0.5 on. So each is known by something that 0.6 always sends.

| Old peer | Known by | What happens |
|---|---|---|
| A server | `Join` and `Watch` lack the history header | It exits with the cause. An old origin exits silently: it dropped that error, as this build's did until the test showed it. |
| A matchmaker | It need not be known | Every queue command now has format 3, at which it stops, and it refuses the records. |
| A pilot that starts | `Enter` does not ask for all caches | It exits with the cause. |
| A pilot that is running | It lacks the tag of 0.6 | It gets no work and is dismissed, and its site shows why. |
| A command that submits or merges | A binary request with no `Tess-Call` header | It is refused with the cause. |
| A command that only reads or controls | Nothing tells it from a 0.6 one | It works as before. |
| A grid, to this client | It does not know `Recall` | The client asks once before its first change, which costs one round trip. `grid --check` refuses it too: the first version did not, and passed an old grid that had yet to restore its copies. |

A server or pilot of this build does not refuse an old leader. Where it needs a call that the leader lacks, that call fails with an error.

## Options that lost

- **Drop old members' Raft messages.** Each carries a flag that tells. It would have changed the part that is least safe to change. Raising every command's format does the same in one line,
  and deleted the two functions that worked out which commands an old member would misread.
- **Lead only once every member has reported 0.6.** A stopped grid with one dead member could then never be opened.
- **Ask on every connection whether the grid is new enough.** That is a round trip more for each `status`, and for each of 250,000 pilots.
- **Delete the hold on old scripts** (`queue/rules.go`, `dispatch/rules.go`, `cmdline/plain.go`). The plan counted it as code for mixed grids, and that was a wrong guess. It guards stored tasks:
  without it `job=mine; echo ${job}`, queued under 0.4, would silently run another command. It can go only if old grids must finish their tasks first. So new scripts with braces still get a tag.

`e2e.TestUpgradeFromRelease06` upgrades a server at a time under load. `TestUpgradeFromRelease04` and `05` open a crashed grid with queued, held and half-done tasks, and start each old role against it.

## Release 0.9: only 0.8 upgrades while running

Two releases later the same growth had come back: two gates, asked in 47 places, a list of requests that a leader of 0.6 would misread, and tags that kept tasks off old pilots. Bug 3120, a delivery that was accepted and never made,
and bug 4418 existed only in such grids. The rule is now that a release upgrades live only from the one before it, and there is again one gate, `queue.Ruled`.

Every command has at least format 5, at which a member of 0.7 stops. `past06` and `past07` stay, though nothing is held back by them: the format that a command of an old log gives the records decides what later commands count, so it must not change.
Servers have reported their release since 0.5, so an old one is refused by that. A pilot of 0.6 or 0.7 enters exactly as one of 0.8 does. It is sent away at its first request, by a tag that it lacks, and the check names it.
The client's one question to the grid is now a call that came with 0.8. Commands of 0.6 and 0.7 are not refused, since that would take code and they ask for nothing that is misread.

## Release 0.10: only 0.9 upgrades while running

The same rule was applied again. Every command has at least format 6, at which a member of 0.8 stops, and `queue.Mended` is the one gate. [The bugs that this ends](bugs/6003-6008-6609-peers-of-0.8.md) say how each role is refused.
