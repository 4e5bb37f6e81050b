# Tess.map` refuses a sound dictionary by event that lies under `chunk.path`, if any other number is added.

**Found by** an independent model tester of the last mends. **Open.** This is its report.

- Rank 2, sound work fails. Caused by 5eebdb18: its parent's package and 0.7.0 give the right result.
- Trigger: `{chunk.path: {"n": len(events), "picked": {event: pt}}}`, two ranges for each file.
- Cause: python/src/tess/witness.py:68 turns the start `result[ANY_FILE]` into `result\[.*\]`, which matches EVERY added way, such as `result['d/0.root']['n']`. By reading, 4126 returns too as soon as there is a count beside it. Try: match one quoted key, as `'[^']*'`, and not `.*`.
- Runs: 3 of 3. The control passes.
- Script: `4181-map-refuses-events-under-their-file.py`. Tested on 0e2af04b.
