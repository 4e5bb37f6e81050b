# 613: the guide's CILogon settings could not work

**Found by** an independent model tester of the sites.

**How it showed.** A mock that follows CILogon's documents refused the scope that carries groups.

**Cause.** CILogon grants a public client only `openid`, and tess could be no other kind.

**Fix.** `login.client_secret` in `grid.yaml`, which `tess login` sends with both requests. Not tried on the real service.

**Test.** `e2e.TestANameBelongsToOneAccount`.

**Cost.** A new field in the layout, which a 0.5.0 client ignores. As with any client on users' machines, the secret is not kept from them.
