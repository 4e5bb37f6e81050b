# A slow site with two of the log's three keepers slows every answer of the grid

**Found by** an independent model tester of the core. **Open.** This is its report.

- **Rank 3, PROMISE.**
- **Trigger.** Four stores at two sites. The way to each of one site's two falls to 50 kB/s, while a user submits tasks of 20 kB.
- **Seen.** 48 s later `status` still takes 1 to 3 s, and 88 submissions pass in 40 s. With that site cut off: 0.1 s, and 500. With tasks of 100 kB the grid did get away from them, in the one run.
- **Cause.** internal/control/logtail/office.go:149 ranks keepers by room, site and region, and never by lag. feeder.go drops one only on silence. With two sites, one always has two keepers. By reading, a centre of one or two sites also gets two keepers behind a region's link.
- **Runs.** 2 of 2; control passes.
