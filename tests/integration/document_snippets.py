"""Reads the code blocks of docs/, so that the tests run the text that users copy."""

import re
from collections.abc import Mapping

from harness import REPOSITORY_ROOT


def read_snippet(
    document: str, heading: str, language: str, replacements: Mapping[str, object] | None = None
) -> str:
    """Returns the only block of `language` between `heading` and the next heading."""
    text = (REPOSITORY_ROOT / "docs" / document).read_text()
    sections = re.split(r"^##+ ", text, flags=re.MULTILINE)
    [section] = [section for section in sections if section.startswith(f"{heading}\n")]
    [snippet] = re.findall(rf"^```{language}\n(.*?)^```", section, re.MULTILINE | re.DOTALL)
    for placeholder, value in (replacements or {}).items():
        assert placeholder in snippet, f"the snippet under '{heading}' lacks '{placeholder}'"
        snippet = snippet.replace(placeholder, str(value))
    return snippet
