# What a check of the leader's doubt of twins found (8920 and 8921)

**Found by** an independent model tester of the fix of [8782](8780-8783-checks-of-testimony-and-seeds.md). Both are fixed.

## A power cut during an upgrade needed an operator (8920)

**How it showed.** A grid of one site had two of its three matchmakers upgraded when the power failed. One came back six seconds after the rest. In two of six such starts nothing was accepted, though every server ran on its own disk, until each store had been vouched for.

**Cause.** The matchmaker of release 0.9 believes restarted stores, so its testimony began an era. A leader of the new release then doubted the same stores. The late matchmaker's return ends a wait for testimony, but not this one.

**Fix.** A leader doubts twins only once no matchmaker is of release 0.9. Until then that one might as well lead, and would believe them. The same script then served after eight starts of eight, six of them under an upgraded leader.

**Cost.** The fix of 8782 holds only from the moment that all the matchmakers are upgraded, like that of [8550](8550-8551-a-site-goes-back.md).

**Test.** `TestALeaderBelievesTwinsWhileAMatchmakerThatTestifiesForThemMayLead`.

## The operator was told to replace the stores that stay in use (8921)

`tess admin quorum lost` answered each vouching with "Replace it or remove it, and never start its old folder again". On a grid of one site it said so of every store. The leader now says which of the two it has done, and the command's reply follows that.
`TestALeaderInDoubtNeedsTheSameProofOrAnOperatorsWord` checks the leader's side.

## What held

With stores at one site or two, a grid in a new era needed no operator after a restart of all stores, a failover, a power cut or a rolling restart. A sole matchmaker with a lost store waited only after a power cut of both twins, as the manual says.
