"""Makes groups.parquet, and prints where the chunks of its columns x and Jet.pt lie."""

import pyarrow as pa
import pyarrow.parquet as pq

table = pa.Table.from_pylist([{"x": i, "y": i / 2, "Jet": [{"eta": 1.5, "pt": i}] * (i % 3)} for i in range(30)])
pq.write_table(table, "groups.parquet", row_group_size=20, store_schema=False)
footer = pq.read_metadata("groups.parquet")
for column in (0, 3):
    chunks = [footer.row_group(group).column(column) for group in range(2)]
    print(", ".join(f"{{{(at := c.dictionary_page_offset)}, {at + c.total_compressed_size}}}" for c in chunks))
