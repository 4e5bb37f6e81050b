# A site's two stores went back together, and testified (8412)

**Found by** an independent model tester, while checking the fix of [6401](6401-old-machine-outvotes-history.md).

**How it showed.** Two stores were at one central site, and the others at a second site or in regions. Those others and one matchmaker were down while a task was acknowledged.
The site's stores and a second matchmaker went back to a snapshot. The two matchmakers elected a leader, the task's number went to another user, and the third gave the task up.

**Cause.** In such a grid each of the two stores is a zone, so that they can confirm an entry by themselves. Testimony allowed for one old zone, but the promises allow for one old site.

**Fix.** Testimony is refused if two stores of one site are in different zones, and neither is current. A grid whose stores are all at one site was as before, until [8551](8550-8551-a-site-goes-back.md).

**Tests.** `TestRestartedStoresOfOneSiteDoNotTestifyIfTheyMayCountAsTwoCopies`, and `TestASiteWhoseStoresConfirmByThemselvesMayGoBack`, which searches the model of such a grid.

**Cost.** After a full stop of such a grid from which a matchmaker does not return, the others wait for `tess admin quorum lost`.
