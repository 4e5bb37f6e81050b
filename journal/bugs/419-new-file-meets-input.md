# A file that was sent to a submit file's jobs met an input, or never arrived

- **Found by:** the model that mended `retry --send`, by reading the code.
- **How it showed:** An input overwrote a sent file of the same last name, and a new file beside inputs that were named one by one reached no job.
- **Cause:** The bundle did not say whether jobs get a folder, its contents, or single files from it.
- **Fix:** Empty files in the bundle mark that. A new file goes into its folder if that is transferred, and else to the top. If an input arrives under
  the same name it is refused, in a submission too. What `--send-as` puts at the top wins over an input.
- **Test:** `TestANewFileReachesTheJobsOfASubmitFileAndMeetsNoInput`, `TestPlansThatAreInDoubtAreRefused`
- **Cost:** A file in the bundle for each input that is a folder or lies in one. For a task from 0.5.0, any new file with an input's last name is
  refused.
