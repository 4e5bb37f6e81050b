"""Reads in a command which names it may list a folder for. The tracer sees only that a folder is listed."""

import glob
import os
import shlex
from collections.abc import Iterator
from contextlib import suppress
from typing import Any


def patterns(event: str, arguments: tuple[Any, ...]) -> set[str]:
    """Return the whole patterns of the command in an audit event of os.system or subprocess."""
    command, folder = (["sh", "-c", arguments[0]], None) if event == "os.system" else arguments[1:3]
    with suppress(TypeError, ValueError, OSError):  # no shell would take it either
        words, start = list(map(os.fsdecode, command)), glob.escape(os.path.abspath(os.fsdecode(folder or ".")))
        is_script = len(words) > 2 and words[0].endswith("sh") and words[1].startswith("-") and words[1].endswith("c")
        found = _in_script(words[2] if is_script else shlex.join(words))
        return {os.path.normpath(os.path.join(start, pattern)) for pattern in found}
    return set()


def _in_script(script: str) -> Iterator[str]:
    reader, words = shlex.shlex(script.replace("\n", ";"), punctuation_chars=True), list[str]()  # with their quotes
    reader.whitespace_split, reader.commenters = True, ""
    for word in (*reader, ";"):
        if word[0] in reader.punctuation_chars:
            yield from _in_command(*words) if words else ()
            words = []
        else:
            words.append(word)


def _in_command(program: str, *words: str) -> Iterator[str]:
    yield from (word for word in words if word[0] not in "'\"" and ("*" in word or "?" in word))
    if os.path.basename(program) == "ls" and all(word == "." or word[0] == "-" for word in words):
        yield "*"
    elif os.path.basename(program) == "find" and words[:1] == (".",) and "-name" in words[:-1]:
        yield words[words.index("-name") + 1].strip("'\"")
