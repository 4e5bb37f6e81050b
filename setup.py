"""Builds the Python package together with the tess command. `pip install ./python` gives the package alone."""

import os
import subprocess

from setuptools import Command, setup


class BuildCommand(Command):  # type: ignore[misc]
    """Stands for the step that copies scripts, so that pip puts the command where it puts those."""

    build_dir: str | None

    def initialize_options(self) -> None:
        self.build_dir = None

    def finalize_options(self) -> None:
        self.set_undefined_options("build", ("build_scripts", "build_dir"))

    def get_source_files(self) -> list[str]:
        return []

    def run(self) -> None:
        build = ["go", "build", "-trimpath", "-ldflags=-s -w", "-o", f"{self.build_dir}/tess", "./cmd/tess"]
        subprocess.run(build, env=os.environ | {"CGO_ENABLED": "0"}, check=True)


def platform_tag() -> str:
    """Return the wheel's tag for what Go builds, so that GOOS and GOARCH make a wheel for another machine."""
    target = subprocess.run(["go", "env", "GOOS", "GOARCH"], check=True, capture_output=True, text=True).stdout.split()
    return {
        ("linux", "amd64"): "manylinux2014_x86_64",  # the command is static, so it suits every Linux
        ("linux", "arm64"): "manylinux2014_aarch64",
        ("linux", "ppc64le"): "manylinux2014_ppc64le",
        ("darwin", "amd64"): "macosx_12_0_x86_64",  # the oldest on which Go runs
        ("darwin", "arm64"): "macosx_12_0_arm64",
    }[target[0], target[1]]


setup(
    package_dir={"": "python/src"},
    scripts=["tess"],
    cmdclass={"build_scripts": BuildCommand},
    options={"bdist_wheel": {"plat_name": platform_tag()}},
)
