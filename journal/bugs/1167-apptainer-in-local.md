# Apptainer in `~/.local` failed jobs with a SIF image

**Found by** an independent model tester of the fixes.

**How it showed.** They failed for good with `unsquashfs not found`.

**Cause.** Of a personal folder only the program was shown, without the helpers beside it.

**Fix.** Its helpers in `bin` are shown by name, and `lib` if there is one of them.

**Test.** `TestApptainerInAHomeBringsTheHelpersBesideIt`.

**Cost.** Jobs with an image then see that prefix's `lib`.
