# Outputs that overflowed to an unrelated region stay there after the centre has room

**Found by** an independent model tester of the stores' fixes. **Open.** This is its report.

Rank 2, LOSS.

Trigger: the central stores reach 87%, so r0's outputs commit on r1's two stores. `rm` empties the centre (0 to 17% used). Twenty leases later the check says ok, and both copies are still in r1. Losing r1 loses 19 of 24 outputs.

Cause: internal/data/store/strays.go:76 skips a store with no room and returns nil, so :50 marks the pass done. Only a changed view or straySeen starts another, and room is neither. By reading, a pilot's upload from another region does not set straySeen either (only acceptCopy does). The check never names strays. To try: leave the pass undone while a stray remains, set straySeen on uploads, and report them.

Runs: 2 of 2; 0.7.0 has it too (1 of 1); control passes. The control restarts one store of r1, and all 24 go home.
