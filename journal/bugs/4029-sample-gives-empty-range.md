# Sample` gives a file that is too small for its share an empty range in its middle, which `TTreeReader` reads to the file's end.

**Found by** an independent model tester of the clients. **Open.** This is its report.

- Rank 2, WRONG. On 5851f63e.
- Trigger: `--sample 1%` of files whose share rounds to no entry (small skims), with a program that uses ROOT's `TTreeReader::SetEntriesRange(first, last)`.
- Seen: The program is run with {first}={last}=1 on a file of 20 entries. TTreeReader then reads to the file's end, so a 1% sample has 58 of 80 events. The three readers in saving.md are not affected (RDataFrame tried).
- Cause: internal/site/entries/ranges.go `Runs`: `first == 0 && d.Entries == 0` also holds for a sample of none, and sample.go `Range` adds the gap. Fix: give such a step first = last = the file's number of entries, which every reader takes for nothing.
- Runs: 2 of 2. The control passes.
- Script: `4029-sample-gives-empty-range.py`
