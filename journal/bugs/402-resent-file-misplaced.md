# `retry --send` replaced the wrong file, or none

- **Found by:** an independent model tester of the command line.
- **How it showed:** `--send signal/cuts.txt` also overwrote `cuts.txt`. `--send ana/lib/cuts.txt` left `lib/cuts.txt` as it was. `--condor` tasks and
  their merges had other rules, with like faults.
- **Cause:** The typed path was compared with the names in the bundle as it stood, and the file was always sent under its last element too.
- **Fix:** One rule in `client/place.go`: a file goes under the end of its own path that the task has, and ends that stand for other local files are
  set aside. It says where each file went. Doubt is refused, and `--send-as NAME=PATH` settles it.
- **Test:** `TestAResentFileGoesWhereItsPathSaysOrIsRefused`
- **Cost:** Some retries that 0.5.0 took are refused until they say which file is meant.
