# A reused key hid new software or data

- **Found by:** an independent model tester of the command line.
- **How it showed:** A script that added new versions and submitted under its old `--key` got the old task's id and results, and no word.
- **Cause:** A key is compared by the names that were typed, and the client ignored that the answer was a repeat.
- **Fix:** The key still gives its first id. The client then compares that task's versions with the newest, and warns of each that differs, unless the
  request named that very version. It also says if the task has been removed.
- **Test:** `TestAKeySaysWhenItsTaskHasOlderVersions`
- **Cost:** A repeat makes one more request, and one for each dataset and software.
