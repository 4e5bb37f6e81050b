# An undone link came back when the name that undid it moved

**Found by** an independent model tester of the operator's tools; the fix of 1625 is incomplete.

**How it showed.** After `link carol bob`, `link bob bob` and `link bob NEW`, Bob's first account logged in as Carol, and cancelled her private task.

**Cause.** A link was undone only by comparison with the account's newest, and that record went with its name.

**Fix.** The command that links a name marks the account's other names as undone. A login never falls back on one. If its claim gives such a name, and an admin had linked it, it must show that the name is its own, as for any used name.

**Test.** The parts on Fay and Hal in `internal/e2e/login_test.go`.

**Cost.** A field in a link, behind the gate of its order. When a slip is mended by linking the name to the right account, the wrong one goes by its claim until its own name is linked again.
