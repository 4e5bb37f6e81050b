"""Carries to a job what sets law's and luigi's tasks besides their parameters: flags, and both configurations."""

import configparser
import os
import re
from argparse import Namespace
from contextlib import suppress
from typing import Any, TypeAlias

import law
import luigi

_Sections: TypeAlias = dict[str, dict[str, Any]]
_Flags: Any = luigi.cmdline_parser.CmdlineParser
_luigis: Any = luigi.configuration.get_config

_JOBS_OWN = re.compile(r"HOME|PATH|TMPDIR|PYTHON.*|LD_.*")  # variables
_PLACES = ("index_file", "software_dir", "tmp_dir", "job_file_dir")  # options that name the folders of law itself


def _sections(parser: Any) -> _Sections:
    """Return the options as they were written, with their variables and references."""
    sections = {configparser.DEFAULTSECT: parser.defaults(), **parser._sections}
    return {name: dict(options) for name, options in sections.items()}


def _fill(parser: Any, sections: _Sections) -> None:
    for name, options in sections.items():
        if name == configparser.DEFAULTSECT:
            parser.defaults().update(options)
        else:
            with suppress(configparser.DuplicateSectionError):
                parser.add_section(name)
            parser._sections[name].update(options)


def _apply(laws: _Sections, luigis: _Sections, toml: Any, flags: Any, variables: dict[str, str]) -> None:
    os.environ.update({name: text for name, text in variables.items() if name not in os.environ})
    _fill(law.Config.instance(), laws)
    _fill(_luigis("cfg"), luigis)
    if toml is not None:
        _luigis().data = toml
    if flags:  # already parsed, since the job lacks the classes of other tasks
        _Flags._instance = parser = object.__new__(_Flags)
        parser.cmdline_args, parser.known_args = flags[0], Namespace(**flags[1])
    law.LocalFileSystem.default_instance.__init__()  # which has read its base at law's import


class Configuration:
    """This process's. Calling it puts it in force in another."""

    def __init__(self) -> None:
        laws, luigis = _sections(law.Config.instance()), _sections(_luigis("cfg"))
        for name in laws.keys() & {"core", "target", "job"}:
            laws[name] = {option: text for option, text in laws[name].items() if not option.endswith(_PLACES)}
        named = {"LUIGI_CONFIG_PARSER", *re.findall(r"\$\{?(\w+)", repr((laws, luigis)))} & os.environ.keys()
        variables = {name: os.environ[name] for name in sorted(named) if not _JOBS_OWN.fullmatch(name)}
        parser = _Flags.get_instance()
        flags = parser and (getattr(parser, "cmdline_args", []), vars(parser.known_args))
        self._parts = laws, luigis, getattr(_luigis(), "data", None), flags, variables

    def __call__(self) -> None:
        _apply(*self._parts)
