# What a name behind sent links gave depended on how it was reached

**Found by** an independent model tester of the fixes.

**How it showed.** An untouched file behind `ref.txt -> ../data/ref.txt` was committed. A result that linked outside was dropped (2222), as was one of a file and the program's own link to it (2223). An empty folder failed the job (2224), and a name depended on the order of the file system (2231).

**Cause.** The fixes of 2022, 2144 and 2145 judged a file by the path at which it was found, as a link spelt it.

**Fix.** Each name carries its way: whether the program made a link on it, and what it would be called without sent links to folders. Targets are resolved, and matches sorted.

**Test.** `job.TestWhatIsWrittenBehindASentLinkIsKeptOnce`.

**Cost.** Behind a sent link that no pattern names, a link out of the job's directory is passed over.
