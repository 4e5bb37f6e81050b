# The check passed while two stores ran under one name

**Found by** an independent model tester of the operators' tools.

**How it showed.** A new store was started with a running store's token, and `tess grid --check --deep` said ok.

**Cause.** The older process complained only in its reports. The other's reports, and its answer to the check, replaced those.

**Fix.** The leader keeps that complaint until its sender has fallen silent, and the check keeps it too.

**Test.** `TestTheCheckNamesTwoStoresOfOneName`.

**Cost.** The check fails for about half a lease after the older one has stopped. One new field in the report.
