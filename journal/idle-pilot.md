# An idle pilot's memory

The target is 20 MB resident. The first measurement was 38 MB, and we expected heap. It was 6 MB of heap and 30 MB of the binary:
one file of 83 MB holds every role, each package's initialisation touches a little of it, and this kernel maps a file in large pieces.

| | Heap and stacks + binary, MB |
|---|---|
| As it was (e062fb7) | 6 + 30 |
| Drop the binary's clean pages once, when idle | 6 + 4, back to 6 + 16 within 25 s; 9 + 15 after work |
| **Drop them after each renewal too** (13a024e) | 6 + 9; 8 + 10 after work |

A pilot-only binary would avoid the problem, and was not built because sites are promised one file. This frees no memory for the
machine at once: those pages were shared and could always be dropped. It lowers the figure that sites police, and costs some page
faults at each renewal. Only mappings with no private page are dropped, since a relocated one would lose its contents.

## It came back

With lines, the benchmark read 21.3 MB, and we blamed their pings. That was part of it: a build without pings held 1 to 10 MB less between renewals.
The larger cause showed by accident. One build held 29 MB (median of 45 s, peak 49) when run from the file that the linker wrote, and 12.5 MB (peak 20) when
run from a `cp` of it. Its resident size moved in steps of 2 MB. A fault maps what the page cache holds around it, so the figure depended on how the file had
been written, and the benchmark, which runs a copy, had been seeing the good case.

A fault never maps beyond its mapping. So the binary's read-only part can be split into many, by giving every other piece a flag that has no effect on it.

| An idle pilot for 130 s, from the linker's file, on a busy machine; one run each | Median, MB | Peak | Page faults |
|---|---|---|---|
| Drop the pages after each renewal | 31.5 | 49.0 | 3,066 |
| The same, with `MADV_RANDOM` and `MADV_NOHUGEPAGE` (45 s) | 31.7 | 49.3 | 2,926 |
| Drop them every second (9de762f) | 16.4 | 38.1 | 3,931 |
| After each renewal, in pieces of 64 KiB | 14.8 | 22.0 | 4,119 |
| **After each renewal, in pieces of 32 KiB** (2b1ad9c) | 11.5 | 16.6 | 3,574 |
| After each renewal, in pieces of 16 KiB | 10.7 | 13.3 | 3,950 |
| Every second, in pieces of 32 KiB | 10.0 | 17.4 | 11,041 |

Dropping every second would have passed a benchmark that samples once, and left the peaks, which are what a site polices. The benchmark now follows a pilot for
a whole renewal and reports the peak too. 32 KiB is the largest piece that keeps it under the target. It makes about 1,600 mappings, which each new cell's fork must
copy. A job's start on an idle pilot went from 39.4 to 43.5 ms (medians of 21, taken in turn). So the pieces are joined again when work comes (6061667).
In a second such run the start took 43.8 ms with no pieces, 48.7 with them, and 45.0 with joining.

Dropping the pages only once was tried again with pieces, and still let 10 to 18 MB of the binary come back. Reading `/proc/self/smaps` after the split, not before,
cost up to 14 MB of heap with the smallest pieces.

The trimming of an idle pilot's memory was later deleted. It lowered the resident figure, and made nothing faster or possible.
