# 4648: a suggested command joined the lines of a script

**Found by** an independent model tester of the clients.

**How it showed.** Pasted, `echo start` took the script's next line as its words, and the task committed them.

**Cause.** Messages are printed on one line, and the command had its line ends as they were.

**Fix.** It is written as `tess show` writes one. New arguments go before a script's last line end.

**Test.** `TestASuggestedCommandKeepsItsScriptsLines`.

**Cost.** Such a suggestion needs bash or zsh.
