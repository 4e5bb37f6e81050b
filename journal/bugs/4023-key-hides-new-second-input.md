# 4023: A repeated key hid a new version of a second input

**Found by** an independent model tester of the clients.

**How it showed.** The old task was given without a warning after the dataset of `--with` had changed.

**Cause.** Only the main datasets and the software were compared.

**Fix.** The datasets of `--with` and `--friend` are compared too.

**Test.** `TestASecondInputKeepsItsVersion`

**Cost.** One call for each, on a repeat.
