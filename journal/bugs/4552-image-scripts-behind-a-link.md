# An image whose scripts lay behind an absolute link lost its variables

**Found by** an independent model tester of the fixes.

**How it showed.** Its jobs lacked `--env`. In other images, `/job/in/*/*` matched the copy of the scripts.

**Cause.** `os.Root` refuses an absolute link, which was taken for no folder.

**Fix.** Links are followed as in the image, and the copy has a hidden name.

**Test.** `TestImagesWithRealApptainer`.

**Cost.** None.
