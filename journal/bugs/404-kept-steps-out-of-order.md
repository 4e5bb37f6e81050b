# Kept steps reached later tasks in the order 0, 1, 10, 2

- **Found by:** an independent model tester of the Python package.
- **How it showed:** A reduce that concatenates, over `--keep-steps` outputs with more than ten steps, joined them in the wrong order. `--gather` and
  datasets of outputs did the same.
- **Cause:** Manifests and datasets keep names in byte order, and only merges sorted by number.
- **Fix:** Each job's outputs are put in step order when a task is split. The catalogue's order stays, so datasets that exist are mended too.
- **Test:** `TestAChainGetsAllItsInputs`
- **Cost:** A sort of each job's names; not measured.
