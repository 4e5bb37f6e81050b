# What a check of the fixes of testimony and seeds found (8780 to 8783)

**Found by** an independent model tester. The author of those fixes had suspected 8781, and the model had shown 8782.

## An old mark of loss excused a store that had returned (8780, fixed)

**How it showed.** A grid had one matchmaker, two stores at one site, and a third elsewhere that was declared lost. The first site had a snapshot taken. The third store got a new disk, and two matchmakers joined.
When the site went back and the others were down, the old matchmaker served, and gave a task's number again.

**Cause.** The fix of [8411](8411-lost-store-awaited-again.md) believes a mark because the seated stores would know of the entry that cleared it. Two stores of one site can confirm that entry by themselves, and go back together.
So the store that the fix of [8550](8550-8551-a-site-goes-back.md) relies on was not waited for. The model had searched marks only with a store at each site.

**Fix.** A mark is not believed while stores of another site are twins, by the rule that testimony uses.

**Cost.** Such a grid of one or two matchmakers waits after each power cut until the lost store is replaced or removed, as it did before the fix of 8411.

**Test.** `TestAMarkOfLossIsNotBelievedBesideRestartedTwinsOfAnotherSite`. A search of the model with growth and a declaration together had not ended after 150 s, so it is not kept.
Before that it found another route. A second site's store is declared lost after the snapshot, the group grows, and that store then answers from its old folder. That is [6411](6411-removed-stores-run-on.md).

## A second restore, from a newer state, repeats seeds (8781, open)

A restore skips by the age of the state that it begins with. One from an older state therefore lands further on than a later one from a newer state, by 55 seeds for each second between the states, less what was taken and the time between the restores.
The second history reaches the first one's seeds once the user has taken that many. Release 0.9 has the same rule, but passes the script, since it believes restarted stores and so keeps the shared seeds.
To skip by the grid's age would use up every seed in 115 days. To skip past the history that the stores still have would mend `--backup-only`, but not a restore from other folders. Neither was built. The script is in `known-issues/`.

## Twins went back between a testimony and its claims (8782, fixed)

**How it showed.** This is the window that the model had found for 8550, and it showed on processes in three runs of three. A leader was paused with a task on its way to two stores of one site, and the other matchmaker that had it went back.
A paused cache held the testimony up for two seconds after the stores had answered. In that time the task arrived, and the leader woke and confirmed it. The site then went back before the new leader reached it, and the task's number was given again.

**Cause.** Testimony refused twins, but the leader of the new era did not.

**Fix.** It now doubts them by the same rule, until a store shows that some leader of its era has been in office. That had been rejected because only a restore would be left after a power cut at that moment. So `tess admin quorum lost` now excuses a twin that answers, and leaves it its seat.

**Cost.** An operator is needed if two stores of one site restart between an election on the stores' word and that leader's first claims.

**Tests.** `TestASiteWhoseStoresConfirmByThemselvesMayGoBack` now searches for this breach too, and `TestALeaderInDoubtNeedsTheSameProofOrAnOperatorsWord` has the operator's word.

## A reboot beside a dead machine needs an operator (8783, open)

With three machines of a matchmaker and a store each, and one of them down, a reboot of another leaves no leader. Release 0.9 went on after 2 s. The manual says so only of a full stop.
It is the price of the fix of [6401](6401-old-machine-outvotes-history.md): the two could have confirmed an entry unheard, and the second gone back. Nothing was tried.
The matchmaker that kept running could perhaps vouch for the other, but only by a bound on how soon a leader can be elected, which is a clock. The script is in `known-issues/`.
