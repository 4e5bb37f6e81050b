# A program that stays up got different files under one path

**Found by** an independent model tester of steps and saves.

**How it showed.** Three jobs over three files called `events.txt` all committed the first one's result.

**Cause.** The path had only the input's number in its job.

**Fix.** With `--stay-up` it has the job's number too.

**Test.** `TestAProgramThatStaysUpNeverGetsTwoFilesUnderOnePath`.

**Cost.** None.
