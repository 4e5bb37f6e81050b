# `tess up` failed after a `node remove`

**Found by** an independent model tester of the operator's tools.

**How it showed.** The removed server exited at each start, and `tess up` stopped the grid.

**Cause.** It started every server of its shape.

**Fix.** It leaves out those whose tokens the newest directory in the nodes' folders revokes, and that it does not list.

**Test.** `TestUpLeavesOutRemovedServers`.

**Cost.** None.
