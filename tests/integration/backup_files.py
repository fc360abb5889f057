"""Writes backups of format version 1 with chosen records."""

import ctypes
import gzip
import json
import struct


def compute_checksum(content):
    hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_bytes.restype = ctypes.c_uint64
    return f"{hash_bytes(content, ctypes.c_size_t(len(content))):016x}"


def encode_string(content):
    return struct.pack("<I", len(content)) + content


def write_block_file(path, records):
    content = gzip.compress(encode_string(b"".join(records)))
    path.write_bytes(content)
    return {
        "name": path.name,
        "record_count": len(records),
        "size_bytes": len(content),
        "checksum": compute_checksum(content),
    }


def write_backup(directory, follow_records, missing_record_count=0):
    """A record is (source, target, time_ms, properties)."""
    directory.mkdir()
    records = [struct.pack("<3Q", *edge) + encode_string(value) for *edge, value in follow_records]
    edge_file = write_block_file(directory / "edges-0-0.gz", records)
    edge_file["record_count"] += missing_record_count
    manifest = {
        "format_version": 1,
        "start_time": "2026-01-01T00:00:00+00:00",
        "edge_types": [{"name": "follow", "files": [edge_file]}],
        "key_value_file": write_block_file(directory / "keys.gz", []),
    }
    canonical_text = json.dumps(manifest, sort_keys=True, separators=(",", ":"))
    manifest["checksum"] = compute_checksum(canonical_text.encode())
    (directory / "manifest.json").write_text(json.dumps(manifest))
    return directory
