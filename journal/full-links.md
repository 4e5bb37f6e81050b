# What a full link does to timeouts, samples and windows

Several mechanisms took a queue on the link for a fault of a server, and answered it with more traffic. Each figure is one replay on an overloaded machine, so trust the counts more than the times.
Connections were counted at the replay's proxy, by the kinds of their ends, and requests at each server, by path.

## A storm of handshakes

`long-cuts 1 --scale 0.12 --data 0.3 --regions 6 --divisible 0.7` has links of 72 kB/s, and never recovered from its cuts. The guess was a leak. But 7,229 of the proxy's connections had been closed by their callers, and were still queued on a link.
A call that is given up loses its connection, the next needs a handshake of about 4 kB, and those alone filled the links.

| Changes, added in turn | Connections across links from pilots to stores; between stores | Result |
|---|---|---|
| None | Not counted | The proxy ran out of files at 117 s |
| Stores ask only the central ones about saves | 6,531; 2,429 in 150 s | 380 of 798 jobs at 150 s, and barely moving |
| Calls to a silent server wait for one patient question, and an upload's patience doubles after two silences | 10,118; 3,372 | Finished at 381 s, of which 60 had no commit |
| A pilot asks the nearest store first whether any answers, and gives up no such question | 799; 331 | Finished at 229 s, 1.61 times the bound |

The first change also mended a loss: a central store could put a save's second copy on a regional one, where no job looks.

After two calls in a row are given up, later ones send nothing. They wait for a single `HEAD`, whose patience grows to 10 s. If its answer is slow, calls are twice as patient as that, for eight times as long.
A second `HEAD` corrects the figure, since the first may only have waited for a cut to end. Dropping the post-quantum key exchange would have shrunk handshakes, and was rejected since it weakens TLS.

**What is left.** Both finished runs broke P6 once. In the last, a job was bound elsewhere a second before its region's cut ended. That region's caches did not answer it within five leases, which is 10 s there, so it started again and lost 39 s.

## Samples took a fifth of what origins sent

On `night` the checker found 3.2 to 4.3 MB a region that origins had not logged. One run had 140 samples. Their allowance is a 64th of the bytes fetched, and warming the caches had earned megabytes, as a month's uptime would.
A cache now saves up at most 512 KiB, and takes no sample across the link while it gets half of its share of the cap. In a later replay, of a divisible night with thinner links, 4% of what came in was unlogged. `slow-parts` was not replayed.

## A slow run was taken for a stalled one

In `skims 11 --scale 0.05 --data 0.3`, a run of 64 KiB was sent by one origin and 11.5 s later by its mirror. That fits the limit of 9 s for a server that sends only heartbeats: HTTP/2 hands over a whole frame or nothing.
Bytes at the socket now count as progress, beyond what heartbeats could add up to. The one replay since had no violation.

In that replay a merge waited over six minutes for a part of 4.4 MB, which started again at each silence. Such a fetch now goes on from where it broke. Only a test shows that.

## A window that remembered a shorter route

The window followed the least round trip ever seen. On separate machines, a link whose delay was raised to 100 ms stayed at 0.4 of its cap until its caches restarted. Requests that queue behind outputs should do the same.
To let that least time expire was rejected, since the window's own queue would then raise it without end. Instead, under a cap, the window is at least the present delay, up to 0.5 s, times 0.9 of the cache's share or twice what it lately got, whichever is less.

| A cold `columns` replay, with 150 ms added after 5 s to a link of 7 MB/s and 10 ms | Share of the cap |
|---|---|
| Before | 0.63 |
| With that floor alone | 0.59 |
| And the planner is told of that delay, so that it orders further ahead | 0.77 |
| The same with no delay added | 0.96 |

So at this size the planner's 0.4 s of orders was the limit. The floor's own gain shows in virtual time, at 125 MB/s and 300 ms: from 0.10 to over 0.8.
The cost is a queue of up to about a second on a link that is far below its cap. `slow-links` was not replayed. A link with no cap is as before.
