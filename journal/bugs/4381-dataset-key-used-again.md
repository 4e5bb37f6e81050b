# A key that was used again for another list returned the first dataset

**Found by** an independent model tester of the clients, by reading.

**How it showed.** Through the API, a list with the same key, length and last name was acknowledged, though the dataset had other files.

**Cause.** The log takes those three for a repeat.

**Fix.** The leader compares each name and size with what the key has logged.

**Test.** `TestAKeyIsForOneListOfFiles`.

**Cost.** A repeat reads its files' records once (not measured).
