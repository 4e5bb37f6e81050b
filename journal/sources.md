# Where a link gets its bytes

Figures are finish time over the bound in virtual time, as geometric means of the seeds named; one run varies by 0.04 to 0.08.
"Foreign" workloads came from a throwaway generator written from the scenario format alone. It drew 4 to 12 regions, uneven links, egress of 0.2 to 1
times all links, caches of 1.4 to 3.3 times the data, 1 to 10 inputs a job, up to 40% sparse readers, skew, and sometimes an empty region.

## The problem

Files were staged from origins only. Traces showed idle links beside idle slots whenever the wanted files were at one capped origin, though
other regions held them. Two origins can fill ten of our twelve links, and one only five.

## Borrowing from a region

The model charges a loan to the lender's way out, after its outputs, and to the borrower's way in.

| Seeds 1 to 4 | `night` | `stampede` | `split-inputs` | `small-caches` | 24 foreign (worst) |
|---|---|---|---|---|---|
| Origins only | 1.21 | 1.45 | 1.55 | 2.60 | 1.23 (2.53) |
| **The origin if it has room, else a region** (3718388) | 1.22 | 1.36 | 1.32 | 2.06 | |
| A region if one has room, else the origin | 1.23 | 1.36 | 1.38 | 2.05 | 1.18 (1.64) |
| The origin only while it has room for two more links | 1.23 | 1.33 | 1.37 | 2.13 | |

The three orders are within the noise. The origin goes first because that leaves a grid with strong origins as it was, and regions' ways out to their outputs.
The price is bytes: `night` brings in 2.4% of what it reads, up from 2.0%, since links that idled now make second copies.

## Origins with no cap

Turns at an origin need its cap. With the caps hidden from the planner, the origin always seemed to have room and nothing was borrowed.
I did not estimate a cap and take turns under it: a slow link makes its source look slow, and a wrong cap would leave links idle.
Each source's measured pace, bytes sent over bytes asked, only chooses between sources.

| Caps hidden, seeds 1 to 4 | `stampede` | `split-inputs` | `small-caches` | 8 hard foreign |
|---|---|---|---|---|
| Always the origin | 1.62 | 1.72 | 2.78 | 1.76 |
| **By measured pace** | 1.34 | 1.45 | 2.23 | 1.51 |
| For comparison, caps known | 1.30 | 1.41 | 2.10 | 1.37 |

Also scaling a file's value by its source's pace gained nothing (`stampede` 1.32 against 1.28).

## Two things that borrowing broke

- **Refetching.** With links free to fetch, a region with full caches evicted copies and ordered them again. Once staging could fill 90% of the caches,
  the worst foreign region fetched 1.40 times its distinct bytes from origins, and up to 1.75 with other weights; the promise is 1.3. A region now
  takes a file that it has had from the origin only from a lender, if there is one: 1.06.
- **Outputs.** In a real `stampede` the large region's outputs took about 70% of its way out, and others borrowed up to 30% more, so it was full for stretches.
  The model hid this, since it lets outputs go first. Commits now report their bytes, and a region lends only what they leave. In the model that changed nothing.

## On real processes

One `stampede` (seed 1, e584f05, 16 cores, saturated 14% of the time) broke no promise, borrowed about 45% of its inbound bytes, and refetched nothing.
It took 1.33 times the bound. All links dipped to 70 or 80% together when the machine was busy: the replay's shaper lost the link time of senders that woke late, and has since been changed.

## The exact rules in release 0.7

A file comes from its origin, or from the caches of a region that holds all that is ordered. Each order names the
source that should be fastest, going by its cap and by what it has lately sent to this link. An origin with an `egress` cap comes last, since only it has the first copies. Of equals, one with no cap comes first.
Origins that have the same file count as one source, with the sum of their caps.

| Case | What happens |
|---|---|
| More links want a source than it can fill | They take turns at full rate. A link takes another's place if its file is worth three times as much. |
| A source is slow for one link, as over a poor path between two regions | It gets only the orders that it can fill, and other sources take the rest of the link. |
| A region's outputs use its way out | It sends what they leave, and nothing once they take 60% or half a typical job's time of them waits. |
| A region has evicted a file that it had from the origin, or needs it only for interrupted jobs | It waits for another region's copy, if there is one to be had. Interrupted jobs do not wait for a lender that could fill under a third of the link. |
| An archive has yet to begin sending, as from tape | The link goes on with other files, other users' first. A user may await 1,000 files that way. |
| An order makes no progress | It goes to another region that has the file, or from a region to the origin. Otherwise the link goes on with other files, and after eight such orders with other sources. The order is withdrawn after ten leases. |
