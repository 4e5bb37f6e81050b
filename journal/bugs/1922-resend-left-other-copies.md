# 1922: `retry --send` left another copy of the file (also 1925 and 1938)

**Found by** an independent model tester of the clients.

**How it showed.** The jobs committed with old code: that of a link which had become a copy, of the path that the command spelt out, or of a file at the top whose folder was sent again.

**Cause.** The check of [1738](1738-resend-leaves-copy.md) looked only for twins under a shorter name.

**Fix.** Each new file is compared with all that stay. One with the contents and date of what it replaces, or under an end of a new name, needs an unchanged local source of its own. Otherwise the retry is refused, and `--send-as` settles it.

**Test.** `client.TestAResendingFindsCopiesUnderAnyName`, `TestAResentLinkLeavesNoTargetStale`.

**Cost.** A twin that really is another file needs `--send-as` if it cannot be found from where the command runs.
