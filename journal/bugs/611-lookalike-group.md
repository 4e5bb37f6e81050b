# A group that looked like an allowed one logged in

**Found by** an independent model tester of sites and logins.

**How it showed.** With `allow_groups: [/cms/higgs]`, a member of only `/cms.higgs` logged in and saw a member's task.

**Cause.** Both paths became the name `cms.higgs` before they were compared.

**Fix.** `allow_groups` is compared with paths. Where groups nest, a dot of a group's own is escaped in its name. A group with no slash keeps its name on a grid whose `allow_groups` has no slash, since flat providers' groups would otherwise lose their tasks; a provider that nests groups must be named with slashes.

**Test.** `TestABanFollowsTheAccountAndAGroupIsItsPath`.

**Cost.** `allow_groups: [cms.higgs]` no longer admits `/cms/higgs`, and a group such as `/my.group` gets a new name.
