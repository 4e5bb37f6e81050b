# 306: a login page was taken for the file

**Found by** an independent model tester of the archives.

**How it showed.** A job committed the page as its input, and sound jobs failed on its size.

**Cause.** Any 200 or 206 was the file, wherever a redirect had led.

**Fix.** An answer that is text, or that a redirect has renamed, is compared with the answer for a name that no file has. If they are alike, it is an error that may pass.

**Test.** `archive.TestAPageIsNotTakenForAFile`.

**Cost.** One more `HEAD` for each request for a text file.
