# 3322: a script of two lines was shown as another command

**Found by** an independent model tester of the web page.

**How it showed.** The page and `tess show` gave `sh -c 'echo one echo two'`.

**Cause.** The page folded white space, and the command's tables turn control characters into spaces.

**Fix.** The page keeps white space. The command writes such a character as `$'\n'`, which bash and zsh read back. Printing it as it is was rejected, since another user's text could then move the cursor.

**Test.** `web.TestWhatIsShownIsWhatRan`.

**Cost.** None.
