"""Answers each JSON request on stdin with one JSON line, using PyIceberg and PyArrow."""
import json
import sys

import pyarrow.parquet
from pyiceberg.catalog import load_catalog
from pyiceberg.manifest import DataFileContent

catalog = load_catalog("weir", **json.loads(sys.argv[1]))


def read_file(table, entry):
    with table.io.new_input(entry.data_file.file_path).open() as stream:
        return pyarrow.parquet.read_table(stream).to_pylist()


def list_entries(table):
    snapshot = table.current_snapshot()
    manifests = snapshot.manifests(table.io) if snapshot else []
    return [entry for manifest in manifests for entry in manifest.fetch_manifest_entry(table.io)]


def read_rows(table, row_filter):
    entries = list_entries(table)
    deletes = [entry for entry in entries if entry.data_file.content == DataFileContent.EQUALITY_DELETES]
    if not deletes:
        return table.scan(row_filter=row_filter).to_arrow().to_pylist()
    # PyIceberg's scan lacks equality deletes, so this applies the rule of the specification.
    rows = []
    for entry in entries:
        if entry.data_file.content != DataFileContent.DATA:
            continue
        remaining = read_file(table, entry)
        for delete in deletes:
            if delete.sequence_number > entry.sequence_number and delete.data_file.partition == entry.data_file.partition:
                names = [table.schema().find_column_name(field_id) for field_id in delete.data_file.equality_ids]
                keys = {tuple(key[name] for name in names) for key in read_file(table, delete)}
                remaining = [row for row in remaining if tuple(row[name] for name in names) not in keys]
        rows += remaining
    return rows


def format_rows(rows):
    return ["|".join(str(value) for value in row.values()) for row in rows]


def handle_request(action, name, argument):
    if action == "read_parquet":
        content = pyarrow.parquet.read_table(name)
        return ["|".join(str(field.type) for field in content.schema)] + format_rows(content.to_pylist())
    table = catalog.load_table(name)
    if action == "read_rows":
        return format_rows(read_rows(table, argument))
    if action == "list_types":
        return [f"{field.name} {field.field_type}" for field in table.schema().fields]
    if action == "count_rows_by_file":
        return [str(task.file.record_count) for task in table.scan(row_filter=argument).plan_files()]
    if action == "compact":
        table.overwrite(table.scan().to_arrow())
        return []
    raise ValueError(f"unknown action {action}")


for line in sys.stdin:
    print(json.dumps(handle_request(*json.loads(line))), flush=True)
