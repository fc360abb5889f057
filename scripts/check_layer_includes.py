#!/usr/bin/env python3
"""Reports each include of a layer that the including layer's CMakeLists.txt does not depend on."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

Dependencies = dict[str, set[str]]


def read_dependencies(source_directory: Path, keyword: str) -> Dependencies:
    dependencies = {}
    for path in source_directory.glob("*/CMakeLists.txt"):
        [arguments] = re.findall(r"add_layer\(([^)]*)\)", path.read_text())
        values = "".join(re.findall(rf"\b{keyword}\b([^A-Z]*)", arguments))
        dependencies[path.parent.name] = set(re.findall(r"hivegraph_(\w+)", values))
    return dependencies


def find_lower_layers(layer: str, dependencies: Dependencies) -> set[str]:
    lower_layers = set(dependencies[layer])
    while new_layers := set().union(*(dependencies[name] for name in lower_layers)) - lower_layers:
        lower_layers |= new_layers
    return lower_layers


def list_violations(source_directory: Path) -> Iterator[str]:
    dependencies = read_dependencies(source_directory, "DEPENDS")
    header_dependencies = read_dependencies(source_directory, "HEADER_DEPENDS")
    for layer in sorted(dependencies):
        lower_layers = find_lower_layers(layer, dependencies)
        if layer in lower_layers:
            yield f"{layer}/CMakeLists.txt: {layer} depends on itself"
        forbidden_layers = dependencies.keys() - lower_layers - header_dependencies[layer] - {layer}
        for path in sorted((source_directory / layer).rglob("*")):
            if path.suffix not in (".h", ".cc") or path.name.endswith("main.cc"):
                continue
            for line_number, line in enumerate(path.read_text().splitlines(), start=1):
                match = re.match(r'#include "(\w+)/', line)
                # The client's public headers are included as hivegraph/NAME.h.
                included_layer = match[1].replace("hivegraph", "client") if match else None
                if included_layer in forbidden_layers:
                    location = f"{path.relative_to(source_directory)}:{line_number}"
                    yield f"{location}: {layer} does not depend on {included_layer}"


if __name__ == "__main__":
    sys.exit("\n".join(list_violations(Path(sys.argv[1]))) or None)
