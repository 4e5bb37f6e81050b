# In a submit file's inputs, a link with `..` to a folder is a copy

**Found by** an independent model tester of the fixes.

**How it showed.** A job wrote through `ana/sr/plots -> ../plots`, and brought back `ana/plots` without that file. 0.5.0 does the same. HTCondor transfers no link to a folder.

**Cause.** Each job gets only some of the inputs, from one shared tree.

**Tried.** Keeping the link was tried. It dangled in jobs that transfer only the inner folder, which committed without its files (2032, 2143, 2232). A fix must choose between link and copy for each job. Refusing the link would stop jobs that only read through it.

**Fix.** The bundle still holds the copy, and lists it. The runner makes it a link again in each job that has the target. See [sending files again](../sending-again.md).

**Test.** `client.TestAJobOfASubmitFileGetsALinkOnlyWithItsTarget`.
