# 4878: law followed an output's link to `..` for ever

**Found by** an independent model tester of the operator's tools.

**How it showed.** The branch failed with a very long path that "the job lacks".

**Cause.** A link to a folder that the job had whole was followed, even into itself.

**Fix.** A link to a folder above it comes home as a link.

**Test.** `test_an_outputs_link_to_a_folder_above_it_stays_a_link`.

**Cost.** None.
