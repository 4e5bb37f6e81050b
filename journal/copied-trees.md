# A file's other objects, which every range would count

## The problem

A skim copies its file's `Runs` tree, which holds the sum of weights. With `--entries` the program runs once for each range, so the tree is copied that often.
An independent model tester found it: over four files whose weights add up to 159,700, two runs gave 1,077,762 and 799,104, and one here gave 797,144.
Every step was counted exactly once, so no promise was broken, and every cross-section from that skim was wrong by a factor that changed from run to run.

## The first answer: search the outputs (0.7 and 0.8)

| Rule | Why not |
|---|---|
| A line in the manual | It is still silent. |
| Refuse `--entries` for a file with a second tree | Every NanoAOD file has some, and most jobs return histograms. |
| Drop the later copies | tess would have to rewrite users' ROOT files. |
| Same name and count in two ranges | `Runs` usually has one entry, and so has a `Runs` with a range's own sums, which is the other right way to write a skim. |
| Two ranges' trees are equal to each other | With unit weights and `--entries-per-step`, so are the ranges' own sums. |
| Equal bytes to the input's | A copy has other baskets and compression, often other types, and with uproot 5.7 another format. |
| Same name and count, and no number among the first 64 that differs from the input's | Chosen then. |

It cost 0.3 ms for an output with no suspect, and 2.7 ms with one. Each later fix added a class or a pattern of names, until it had 480 lines and five regular expressions.
A model reviewer then showed that it was wrong both ways. A sum written as text came out as 111,110 for 12,345.5, and a `TH1S` as 2,000 for 1,000. A range's own sums, and a constant, were refused.
No search of outputs can be complete, since a program may rescale a number and write it in any format.

## The rule: a later range cannot read them

What a range never read, it cannot count. The question was how to know that it has asked.

| Way | Result |
|---|---|
| Drop the other keys from the list | A reviewer's prototype did that in under 100 bytes. But `if "Runs" in file: weight = ...` then takes its other branch in silence, which is a new wrong answer. |
| Keep the keys, and spoil the objects' bytes | uproot raises an error, but ROOT's `Get` only prints one and returns null. A test for null, or a `try`, goes on. |
| Keep the file, and watch the objects' bytes | Not built. The records lie between the tree's and the list of keys, so readers that fetch ahead cover them: ROOT takes 128 KiB around an RNTuple. To count only reads that begin at a record would miss those that a buffer answers. |
| **Keep the keys, and point them at traps far beyond the data** | Chosen. No reading ahead gets there, and no buffer has them. |

The view is the file with new lists of keys appended, a gap of 128 MiB, and a trap of 16 MiB for each object, up to 32. It is made from the verified bytes, so every checksum is checked before the change.
The lists are moved, and not changed in place, since a key with 32-bit offsets cannot point past the end of a file of 2 GiB. Two facts of the readers shaped it. ROOT drops a key that points beyond the file's size, so the view is really that long.
uproot reads no list beyond the end that the header states, so that field is changed too.

The first range gets the file itself, under another name than the view. A program that stays up would otherwise keep the true keys from the first range.

| Way of reading | Who sees a read of a trap |
|---|---|
| HTTP, `root://`, `--stream=file` | The pilot, which fails the read so that the kernel cannot cache it. |
| A copy, read by calls | The tracer, which already checks each such read against its sums. [To ask where its holes are](bugs/7101-7102-7106-the-view-of-a-copy.md) counts as reading them. |
| A copy, mapped | The kernel's cache: the traps are a hole, and `mincore` shows that a page of it has been touched. |
| With no tracer | The pilot, through FUSE. Without that, [the range is traced after all, or goes elsewhere](bugs/8335-8336-8338-views-of-untraced-ranges.md). |

A `TParameter` whose merge mode keeps one value is not hidden, since its writer has said that it is no sum. Nor is a `TProcessID`, which ROOT reads by itself. Text is hidden: a `TObjString` may hold a sum as JSON.
The failure is the job's and not the range's, or `--skip-failed` would leave out every range but the first.

## Cost

Measured once on a busy 32-core VM, as the pilot's CPU time for a job of four ranges over a file of 464 MB.

| Inputs | With `--also-read '*'` | With the view |
|---|---|---|
| Streamed | 0.09 s | 0.09 s |
| A copy that was on the machine | 0.5 s | 1.6 s |

The view of a copy is a private copy, which takes the first one's place in the job's room. To change the machine's own copy was rejected, since other jobs share it. A file with no other objects has no view.

Sound work that now needs `--also-read`: a range that divides by its file's sum, one that opens every key to find its tree, and one that copies or checksums its whole input.
No work with `--entries` of release 0.8 is reused, since it may have counted twice.

## What it misses

- A program that takes a sum from a key's title, or keeps it in memory from the first range while it stays up, never reads the object again.
- A traced program that reads a trap through a map, if a kernel before 6.5 then drops those pages (bug 8335).
- `--slices`, where tess does not know what a file is.
