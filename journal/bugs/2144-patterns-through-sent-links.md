# A pattern that went through a sent link took the wrong files

**Found by** an independent model tester of the fixes.

**How it showed.** `--output 'ana/run/plots/*.txt'` committed a trial's untouched file. Two links to one folder kept a file twice (2148), and a second pattern for that folder found nothing (2146).

**Cause.** The fix of 2022 covered only links inside a folder that was matched, and entered each folder once for all patterns.

**Fix.** A name that is reached through sent links alone follows the same rule, unless an output spells it out in full. Each pattern enters anew.

**Test.** `job.TestWhatIsWrittenBehindASentLinkIsKeptOnce`.

**Cost.** Of several links to one folder, the first by name gives the file its name.
