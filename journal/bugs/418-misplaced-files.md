# An input folder landed in itself, and a remap took another file

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** `cards/main.txt, cards` gave `cards/cards/`. A remap of `work/result.txt` to `/dev/null` removed the top `result.txt`.
- **Cause:** `cp` onto a folder that exists; and a remap's source was cut to its last element.
- **Fix:** Folders merge. Each output is set aside and remapped alone, by whole paths, deepest first. Remaps of remaps are refused.
- **Test:** `TestTheRightProgramGetsTheRightFiles`
- **Cost:** One more rename for each output; not measured. HTCondor's side is from its source, as a dry run moves no files.
