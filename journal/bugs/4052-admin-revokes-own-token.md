# The only admin could revoke their own token

**Found by** an independent model tester of the operators' tools.

**How it showed.** The command succeeded, and every later one was refused.

**Cause.** Only a ban checked whether it would shut out its caller.

**Fix.** Admins may revoke their own token only while another admin's is listed as valid.

**Test.** `TestTheOnlyAdminKeepsTheirToken`.

**Cost.** None in speed or format.
