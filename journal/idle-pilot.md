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
