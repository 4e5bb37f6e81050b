# Flags beside `--condor` did nothing

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** `--cores` lost to `request_cpus` with no word, and `--checkpoint` never saved.
- **Cause:** The file's values became each job's own needs. The program runs in a subfolder, under a shell that passes on no signal.
- **Fix:** A flag replaces the file's value. `--checkpoint`, `--stay-up` and an `--output` that cannot match are refused, and no message advises them.
- **Test:** `TestFlagsBesideASubmitFileCountOrAreRefused`
- **Cost:** The jobs of a submit file still cannot save.
