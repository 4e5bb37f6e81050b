"""Makes groups.parquet, and prints where the chunks of its columns x and Jet.pt lie."""

import pyarrow as pa
import pyarrow.parquet as pq

table = pa.Table.from_pylist([{"x": i, "y": i / 2, "Jet": [{"eta": 1.5, "pt": i}] * (i % 3)} for i in range(30)])
pq.write_table(table, "groups.parquet", row_group_size=20, store_schema=False)
footer = pq.read_metadata("groups.parquet")
for column in (0, 3):
    chunks = [footer.row_group(group).column(column) for group in range(2)]
    print(", ".join(f"{{{(at := c.dictionary_page_offset)}, {at + c.total_compressed_size}}}" for c in chunks))

# Friends of skims/numbered-tree.root, and of each other.
NUMBERS = [5 * 10**9 + i for i in range(3000)]
SWAPPED = [*NUMBERS[:-2], *NUMBERS[:-3:-1]]
PT = [i * 7919 % 100 / 4 for i in range(3000)]
for name, (columns, options) in {
    "input": ({"run": [1] * 3000, "Jet": [[1.0]] * 3000, "event": NUMBERS, "pt": PT, "block": [i // 500 for i in range(3000)]}, {}),
    "low-bits": ({"event": pa.array([n % 2**32 for n in NUMBERS], pa.uint32())}, {"compression": "zstd", "data_page_version": "2.0"}),
    "within": ({"info": [{"eventNumber": n} for n in NUMBERS]}, {"column_encoding": "DELTA_BINARY_PACKED", "use_dictionary": False}),
    "split": ({"event": NUMBERS}, {"use_byte_stream_split": True, "use_dictionary": False}),
    "short": ({"event": NUMBERS[:-1]}, {}),
    "swapped": ({"event": SWAPPED}, {}),
    "swapped-of-other-name": ({"eventNumber": SWAPPED}, {}),
    "missing": ({"event": [*NUMBERS[:-1], None]}, {}),
    "pt": ({"score": PT, "pt": pa.array(PT, pa.float32())}, {}),
    "pt-in-folds": ({"pt": PT[::2] + PT[1::2]}, {}),
    "block": ({"score": PT, "block": [i // 500 for i in range(3000)]}, {}),
}.items():
    pq.write_table(pa.table(columns), f"skims/rows-{name}.parquet", row_group_size=2000, **{"compression": "gzip"} | options)
totals = table.replace_schema_metadata({"note": "no digits", "calibrated": "", "sum/w": "12345.5"})
pq.write_table(totals, "skims/rows-with-total.parquet")

# Numbers that hardly shrink, so that LZ4 decodes them into a buffer of its own.
SCATTERED = {"event": [pow(7, 100 + i, 2**31 - 1) for i in range(1000)]}
pq.write_table(pa.table(SCATTERED), "skims/rows-scattered.parquet", use_dictionary=False)
for name, table in {"lz4": pa.table(SCATTERED), "lz4-sorted": pa.table(SCATTERED).sort_by("event")}.items():
    pq.write_table(table, f"skims/rows-scattered-{name}.parquet", use_dictionary=False, compression="lz4")
