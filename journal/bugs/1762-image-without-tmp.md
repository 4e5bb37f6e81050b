# An image with no /tmp or /var/tmp got none

**Found by** an independent model tester of the operator's tools, if this is the bug that had this number: the report was lost. It was reconstructed from its fix and shown again on the real programs.

**How it showed.** In a folder sent with `--image` that had no `/tmp`, writes there failed, though every job is promised one. A script that went on committed an empty output.

**Cause.** Apptainer binds those folders by itself only if the image has them.

**Fix.** The pilot asks for both unless the image has files there.

**Test.** `TestImagesWithRealApptainer`.

**Cost.** None known.
