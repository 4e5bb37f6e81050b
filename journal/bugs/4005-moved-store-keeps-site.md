# A moved store put both copies at one site

**Found by** an independent model tester of the core. It is the same bug as [4040](4040-moved-store-keeps-site.md), which has the cause, the fix and the test.
