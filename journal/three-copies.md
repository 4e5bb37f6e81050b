# Three copies, and a scrub of a week

## The problem

An output was lost if one copy was damaged and the other's disk failed before the scrub had passed ([104](bugs/104-check-over-rot.md)). The scrub read 50 MiB a second whatever the store's size: 22 days for 100 TB.

## Expected losses

| Quantity | Value | Source |
|---|---|---|
| Disks that fail in a year, f | 1.57% | Backblaze's Drive Stats, for 2024 |
| Disks that gain unreadable sectors in a year, e | 3.15% | Nearline disks in their first year, in Bairavasundaram, Goodson, Pasupathy and Schindler, "An Analysis of Latent Sector Errors in Disk Drives", SIGMETRICS 2007, as summaries of it give the figure |
| Outputs that such a disk damages, k | 10 | Assumed |
| Kept | 24 PB, in N = 150 million outputs | Assumed: 30 nights of the target |
| A disk, and a store | 14 TB or n = 87,500 copies; 12 disks | Assumed |
| Time to copy a lost disk again, R | 6 hours | Assumed: 3.1 hours at 10 Gb/s, and as much again |

With a pass of T, a copy has unseen damage with the chance p = e k T / 2n. Two copies lose 2fN (fR/2 + p) outputs a year, and three lose 3fN ((fR)²/3 + p fR + p²).
A code of six parts and three of parity is lost with four, which gives 9fN × 56 (fR)³/4, with R six times as long since each repair reads six parts.

| Design | Outputs lost a year | Of those, to unseen damage | Disks | Links | The night |
|---|---|---|---|---|---|
| Two copies, 50 MiB/s (37 days) | 26 | 0.9 | 3,430 | | |
| Two copies, a week | 26 | 0.16 | 3,430 | | |
| Two copies, a day | 25 | 0.02 | 3,430 | | The scrub takes most of each disk's speed. |
| **Three copies, a week** | **0.0003** | 0.000003 | 5,140 | 0.8 PB more a night between stores | See below. |
| Six and three parts, a week | 0.0001 | Less | 2,570 | Every read crosses between sites, and a repair reads six times what it mends. | A commit needs three sites, so most regions could keep no output. |

I expected the scrub to matter most, as the bug's title says. It is 3% of the loss. The rest is a second disk that fails during a repair, since each disk shares outputs with thousands of others, and no scrub helps with that.
These figures take failures to be independent. If a second failure is ten times likelier during a repair, two copies lose 250 a year and three lose 0.03. If today's disks have ten times the damage of 2007's, the third column is ten times larger. Neither changes the order.

Erasure coding is as safe on half the disks, and is the next step if disks become the limit. It would best be applied to old outputs at the centre. It was not built: it changes every path that reads by range, and cannot keep a commit within two sites.

## The default

Three copies, if the stores that stay are on three machines and all of this release. A commit still waits for two, so a dead third store stops nothing.

- On one machine, as under `tess up`, a third copy would share its disk with the others.
- Stores of 0.8 take the default for two, and would drop what new ones made. So the copying begins when the last store has been upgraded.
- Writing `copies: 3` into new grids alone was rejected. The grids that have most to lose are the old ones.

The third copy goes to the nearest store, even at the sender's own site. Before, it preferred another site, so a region whose stores were at one site sent each output over its link twice.

The scrub now goes as fast as a pass in a week needs, with a reader for each disk. That is 23 MB a second from a disk of 14 TB. It is kept because grids with two copies remain, and so is the reading that follows another store's damage.

A grid of 0.8 with three stores on three addresses was upgraded a server at a time while 300 jobs ran. The check passed between the steps, each store ended with all 330 outputs, and one store alone then gave them all.

## What it costs

- Half as much disk again.
- A region with three stores sends nothing more over its link, and nor does one with none. With two it sends each output once: 56 TB a night from a large region, which is 1.2 hours of its link outwards, and 16 TB or 3.6 hours from a small one.
  The planner is told so. The model of the night takes a region that keeps its outputs to have enough stores, and so is unchanged.
- The stores' CPU, in `BenchmarkUpload` with the client's included: 7.3 s a GiB with two copies and 10.6 with three for objects of 64 MiB, and 1.5 ms against 2.1 for each of 32 KiB. Those are means of three runs. The machine was too busy for times.
  The third copy is sent from the disk after the second and read back, so an upload takes longer to be answered. Passing it on as it arrives, like the second, is the thing to try next.
