# 4021: arrays of rare events were added

**Found by** an independent model tester of the clients.

**How it showed.** The candidates 777, 1777 and 2777 came back as the one candidate 5331.

**Cause.** Shapes were tried once in a process, on fewer events, and an array that was absent there passed.

**Fix.** A [trial](2390-map-adds-constants.md) is made when a number first appears, on the whole range if need be. It gives each event twice, and refuses an array that grows.

**Test.** `test_an_array_of_rare_events_is_named`.

**Cost.** That of the trials.
