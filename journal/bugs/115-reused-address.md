# Another store's 404 made a kept output look lost

**Found by** an independent model tester of clients' histories.

**How it showed.** An emptied store took the address of the other holder, which was down. `get` said "lost", and a chained task failed for good.

**Cause.** An answer counted for the server that the directory lists at an address, whoever gave it.

**Fix.** Clients of the stores, and caches that fetch from stores or origins, compare the name in the server's certificate with the one that they meant. Any other's answer is a passing failure.

**Test.** `TestAnotherStoreAtAnAddressCannotSayThatAnObjectIsGone`.

**Cost.** None in format: certificates have always carried the name. Clients and caches of 0.5 keep the fault until they are upgraded.
