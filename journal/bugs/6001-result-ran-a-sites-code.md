# 6001: a site could run code in the user's session

**Found by** a model reviewer of the journal, from the code. An independent model tester then showed it.

**How it showed.** A site's Python put another pickle in place of a map's result. `result()` loaded it, and so made a file in the user's folder.

**Cause.** Results, partial results, calls' values and the evidence were all unpickled without restriction.

**Options.** Allowing any class of a package that the session has imported, if it is made without calling it, is not safe: a forged `fsspec` mapping writes a file as its items are set.
Allowing code that the session has sent is not safe with the job's globals, which may give any name to any function. The unpickler in C can only let a class be named or not.

**Fix.** `loading.py` calls only listed makers of data, and the session's own classes. A class or function that comes by value stands for the session's own, with the session's globals. Anything else is an inert stand-in, and a value that holds one is refused.
`tess.trust_results()` brings back the old loading, as for a stored result that holds something else.

**What stays.** The listed packages still parse what a machine has written, and neither ROOT nor numpy is proof against forged bytes. ROOT's formulas are found by their classes' names. A forged result can call the user's own classes with arguments of its choice.
The entries for `hist`, scipy, scikit-learn, XGBoost, iminuit and coffea were written without those packages at hand, and have no test.

**Test.** `python/tests/test_loading.py`.

**Cost.** A list of a million numbers loads in 0.5 s, against 0.07 s, and an array of 80 MB in 0.3 s, against 0.09 s. A session must have the classes of a result that another has made.
