# An upload to a former group's dataset still fills your quota, though you can neither see nor remove it.

**Found by** an independent model tester of the fixes to access and deliveries. **Open.** This is its report.

- Rank 3, HANG. On 59d4450a. Caused by the fix of 3404 (d6a15cb8).
- Trigger: Erin uploads to higgs's dataset and leaves higgs. The upload fills her quota and her tasks are held, but `dataset list` hides it and `dataset rm` refuses.
- Cause: internal/control/catalog/owners.go:18 `Owns` no longer counts the adder, who is still charged.
- Runs: 2 of 2. The control passes, and so does 0.7.0.
- Script: `4163-former-member-pays-for-hidden-upload.py`
