# 8763 to 8769: what moves and drains still get wrong (open)

**Found by** an independent model tester. The fixes' author had foreseen all but 8763, and each now has a script. No fix was tried.

| Bug | Cause | Why it waits |
|---|---|---|
| 8763 | A store of release 0.9 does not say that a folder merely lacks its mark, so the look for [its owner](../whose-folder.md) never ends. | It passes when the stores are upgraded, and a fix would be code for the old release alone. |
| 8764, 8765 | Release 0.9 logged neither a change of `stores`, nor that a removed task had been at a server. | [Each remedy](8470-8471-8474-unknown-places-counted-as-safe.md) would harm sound grids. |
| 8766 | Release 0.9 logged no time for a mark, so two tasks of one folder tie. | A guess could give the folder to the wrong one. |
| 8767 | A leaver's missing folder counts as no copy where tess has never seen one, and the staying origin's listing is trusted. | [Reading every file in every drain](../takers.md) would recall all tapes. |
| 8768 | An orphan's taker has only listed it, which excuses no leaver. | The stranger may have had the only sound copy. |
| 8769 | Each delivery asks the former storage through three stores, 16 deliveries at a time, and none learns from another's failure. | A shared memory of that silence must not let the log overrule a mark after a short outage, which needs its own test. |
