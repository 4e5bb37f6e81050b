# An output commits only when two sites hold it

## The problem

Two central stores of one site took both copies while the other site was away or crawled ([3132](bugs/3132-both-copies-at-one-site.md)). A cut followed by the loss of that site then lost committed outputs.
An earlier attempt was dropped because commits stopped while one site was left. That weighed a delay against a loss, and only the delay is allowed.

## The rule

`placement.Suffice` is true of copies at two sites, or of two copies if every store that stays is at one site. It depends on the list of stores, and never on who answers.
A store offers the second copy only where that would hold, and the leader asks it again of each commit, so receipts from stores of 0.8 cannot get round it during an upgrade. The leader's ideas of full stores and of room go by sites too.

| Option | Verdict |
|---|---|
| Wait for a time, and then commit at one site | It is the old fault, a little later. |
| A setting that allows one site | It would stay set. Draining the lost site's stores says the same, is in the admins' log, and ends when a store of another site joins. |
| Count a region as one site ([the old patch](two-regions.patch)) | Every output would cross its region's link. A region is not in the fault model, and with [three copies](three-copies.md) an operator who gives it two stores gets one copy at the centre. |

That deleted `store/resort.go`, which watched each transfer for a crawl (115 lines), and the backlog's entry for each upload that had passed a site over.

## What it costs

One local grid ran 100 jobs of 2 s and 300 kB on four slots, with a lease of 20 s, so 50 s is the least. Ten seconds in, the far side was paused for 30 s. Each figure is one run on a heavily loaded machine, with the two releases side by side.

| What is cut off | Release 0.8 | Now |
|---|---|---|
| One of two central sites | 58 s. 57 jobs committed during the cut, at one site. | 62 s. None committed during the cut. |
| A region with stores at two sites, from the centre and the leader | 65 s | 64 s |
| A region with stores at one site, likewise | 85 s | 87 s |

No job ran twice in any of them. I expected the cut-off region to pay, and it does not: its commits already waited for the leader, and its own two stores of one site never sufficed. So the model of the night needs no change.
The cost falls on a grid that has one site left, and on one whose second site crawls, which now sets its pace. Pilots go on computing meanwhile while they have room for the outputs, and a job whose output has waited for `max_wait` runs again.

A store whose token names no site is still taken to be at one of its own, because grids have been set up that way. The check and `tess admin apply` now say so.
