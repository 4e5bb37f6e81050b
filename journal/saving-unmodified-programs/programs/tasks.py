# ruff: noqa: SIM115
# Dask's threads, which fill an SQLite database with its locks and its journal.
import sqlite3

import dask.array as da

db = sqlite3.connect("db")
db.execute("pragma journal_mode=wal")
db.execute("create table t(i, x)")
for i in range(400):
    x = da.random.default_rng(i).normal(size=(2000, 2000), chunks=500)
    with db:
        db.execute("insert into t values(?, ?)", (i, float((x * x.T).sum().compute(num_workers=2))))
print(*db.execute("select * from t"), sep="\n", file=open("out", "w"))
