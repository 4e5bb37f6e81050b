"""Packages' process-wide settings that change numbers and can be read. A job does not run the script that made them."""

import functools
import importlib
import sys
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

Changed = dict[str, dict[str, object]]
"""By package, the settings that are not at their defaults. So a parcel does not depend on what has been imported."""


class _Setting(NamedTuple):
    name: str
    default: object
    read: Callable[[], object]
    write: Callable[[Any], object]


def _numpy(numpy: Any) -> Iterator[_Setting]:
    def write(kind: str, mode: str) -> None:
        if mode not in ("call", "log"):  # which need a handler that is not sent
            numpy.seterr(**{kind: mode})

    for kind, default in {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}.items():
        yield _Setting(kind, default, functools.partial(numpy.geterr().get, kind), functools.partial(write, kind))


def _decimal(decimal: Any) -> Iterator[_Setting]:
    context = decimal.getcontext()
    for name, default in {"prec": 28, "rounding": "ROUND_HALF_EVEN", "Emin": -999999, "Emax": 999999}.items():
        read, write = (functools.partial(access, context, name) for access in (getattr, setattr))
        yield _Setting(name, default, read, write)
    for signal in context.traps:
        is_trapped = signal in (decimal.InvalidOperation, decimal.DivisionByZero, decimal.Overflow)
        read, write = (functools.partial(f, signal) for f in (context.traps.__getitem__, context.traps.__setitem__))
        yield _Setting(signal.__name__, is_trapped, read, write)


_FITS = dict(ErrorDef=1.0, Tolerance=0.01, Precision=-1.0, MaxFunctionCalls=0, MaxIterations=0, Strategy=1)
_ONE_DIM = dict(Integrator="AdaptiveSingular", AbsTolerance=1e-9, RelTolerance=1e-9, WKSize=1000, NPoints=3)
_MULTI_DIM = dict(Integrator="ADAPTIVE", AbsTolerance=0.0, RelTolerance=1e-9, WKSize=100000, NCalls=100000)
_ROOT_OPTIONS: dict[str, Any] = {"Minimizer": _FITS, "IntegratorOneDim": _ONE_DIM, "IntegratorMultiDim": _MULTI_DIM}


def _root(root: Any) -> Iterator[_Setting]:
    def counts_overflows() -> bool:  # ROOT has no getter for it
        probe = root.TH1D()  # which is in no directory
        probe.SetBins(1, 0.0, 1.0)
        probe.Fill(2.0)
        return bool(probe.GetMean())

    def minimizer() -> tuple[str, str]:
        return str(fits.DefaultMinimizerType()), str(fits.DefaultMinimizerAlgo())

    def option(read: Callable[[], object], default: object) -> object:
        return type(default)(read())  # type: ignore[call-arg]

    fits = root.Math.MinimizerOptions
    yield _Setting("Sumw2", False, root.TH1.GetDefaultSumw2, root.TH1.SetDefaultSumw2)
    yield _Setting("BufferSize", 1000, root.TH1.GetDefaultBufferSize, root.TH1.SetDefaultBufferSize)
    yield _Setting("StatOverflows", False, counts_overflows, root.TH1.StatOverflows)
    yield _Setting("Minimizer", ("Minuit2", "Migrad"), minimizer, lambda names: fits.SetDefaultMinimizer(*names))
    for kind, defaults in _ROOT_OPTIONS.items():
        for name, default in defaults.items():
            read, write = (
                getattr(getattr(root.Math, kind + "Options"), verb + name) for verb in ("Default", "SetDefault")
            )
            yield _Setting(f"{kind}.{name}", default, functools.partial(option, read, default), write)


def _vector(vector: Any) -> Iterator[_Setting]:
    is_registered = functools.partial(vars(vector).get, "_awkward_registered", False)
    yield _Setting("awkward", False, is_registered, lambda wanted: wanted and vector.register_awkward())


_PACKAGES = {"numpy": _numpy, "decimal": _decimal, "vector": _vector, "ROOT": _root}


def is_started(package: str) -> bool:
    """ROOT starts at its first use and not at its import. Until then nothing is set, and it must not be started."""
    module = sys.modules.get(package)
    return module is not None and (package != "ROOT" or "app" in vars(module))


def changed(uses_root: bool) -> Changed:
    """Read the settings at home. It imports nothing."""
    found: Changed = {package: {} for package in _PACKAGES if uses_root or package != "ROOT"}
    for package in filter(is_started, found):
        values = ((setting, setting.read()) for setting in _PACKAGES[package](sys.modules[package]))
        found[package] = {setting.name: value for setting, value in values if value != setting.default}
    return found


def apply(theirs: Changed) -> None:
    """Put the caller's settings in force in a job, over those that its imports have made."""
    for package, values in theirs.items():
        if values or is_started(package):
            try:
                module = importlib.import_module(package)
            except ImportError:  # which is an error only if the functions use it
                continue
            for setting in _PACKAGES[package](module):
                if setting.read() != (value := values.get(setting.name, setting.default)):
                    setting.write(value)
