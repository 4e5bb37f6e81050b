# `{dataset}` was empty for listed jobs, and renamed in chains

- **Found by:** an independent model tester of the command line.
- **How it showed:** Listed jobs over `data` and `mc` had no dataset, so a merge added them up. Two `--input-task`s over `data` made it `12:data`, and
  a script weighted it as simulation.
- **Cause:** Listed jobs never looked at where their inputs were found. Chains kept their sources apart in the name that programs see.
- **Fix:** A listed job has the dataset that holds its inputs, and their labels. Chains keep the name, and add the label `input_task` only where
  dataset and labels would not tell the sources apart. `{dataset}` is refused for a job with none, or several.
- **Test:** `TestAChainGetsAllItsInputs`
- **Cost:** A merge of listed jobs over several datasets now gives one result for each.
