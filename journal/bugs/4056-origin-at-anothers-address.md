# 4056: One origin answered for another whose address it had taken

**Found by** an independent model tester of the operator's tools.

**How it showed.** A new dataset lacked the files of the origin that was down.

**Cause.** The leader checked only the role in an origin's certificate.

**Fix.** Its listings and requests for hashes check the name too.

**Test.** `TestNoServerAnswersForTheOriginWhoseAddressItHas`

**Cost.** None.
