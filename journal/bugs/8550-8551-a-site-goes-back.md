# A site went back to a snapshot from before the grid changed (8550, 8551)

**Found by** an independent model tester, while checking the fix of [8412](8412-old-site-of-two-stores.md). **8551 is fixed. 8550 is fixed for grids that had two sites, and cannot be for others.**

**How it showed.** Two stores of one site confirmed a task by themselves, and went back with a matchmaker. Its number was given again.
In 8550 the snapshot's matchmaker was alone, and two had joined since. In 8551 the snapshot had stores at one site or at three, and a store had been added or removed since.

**Cause.** The old disk judged the stores by its own list of members and sites. The entries that changed that list were confirmed by the one site too, and went back with it.

**The model** had a fixed group, and searched only one list of sites with two stores at one. It now has a group that grows, a second site that joins, and a third that leaves. With the old rules it finds each bug, in nine steps or fewer.

| Option | Verdict |
|---|---|
| Always confirm at two sites | A grid of two sites would stop with either. Not built. |
| Confirm each change of the roster by the old roster's zones | A lost store could not be dropped while another is down. An operator's `quorum lost` would have to pass it by, and bring the bug back. Not built. |
| Refuse any two restarted stores of one site | A site's power cut would need an operator whenever another matchmaker is away, and so would the loss of a site. Too strict. |
| **Refuse them unless the current stores keep them in one zone** | Chosen for testimony. A store that has restarted or is silent may have been removed, so zones are worked out without those. The exception for grids of one site is gone. |
| The same for a sole matchmaker | Each reboot of a small grid would need an operator. Not built. |
| **A small group gives a vote only once two sites know of the new member** | Chosen for 8550 (`logtail/spread.go`). |

My first plan held back a member's admission. A snapshot between the second site's answer and the admission would have passed that. Holding back the vote has no such gap, since a disk that lists a learner waits to hear from it.

**What cannot be fixed.** If the snapshot has every matchmaker and store of its time, it is a whole grid. Its bytes are those of a grid that has only had a power cut, and it knows of nobody else to ask.
To be safe there, every start of a small grid of one site would need an operator. Any newer server that reaches it still stops it. That is what remains of 8550, and its script shows it.
Stores that were removed without their knowledge are [6411](6411-removed-stores-run-on.md).

The model also shows a narrow window, which its search of these grids leaves out: a paused leader has the two stores confirm an entry after a testimony, and both go back before the new leader's first claim.
A leader could refuse twins as testimony does, but a power cut just after such an election would then leave no way on but a restore. It was [closed later](8780-8783-checks-of-testimony-and-seeds.md), as 8782.

**Cost.**

- After a full stop from which a matchmaker does not return, a grid with two stores at one site waits for `tess admin quorum lost`. That now includes grids of one site, and of three or more. They went on after about 4 s.
- While the only stores at a second site are down, a group of one or two gains no voter, until they return or are declared lost. Users are served meanwhile, and the check says why.

**Tests.** `TestASiteWhoseStoresConfirmByThemselvesMayGoBack`, `TestTheModelFindsTheBugsOfRelease09`, `TestRestartedStoresOfOneSiteDoNotTestifyIfTheyMayCountAsTwoCopies`,
`TestTheLogIsSentToASecondSiteForANewMatchmaker` and `e2e.TestASoleMatchmakerThatGoesBackWithItsSiteDoesNotServeBesideItsGroup`.
