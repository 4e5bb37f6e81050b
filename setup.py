"""Builds the Python package together with the tess command. `pip install ./python` gives the package alone."""

import os
import platform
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


setup(
    package_dir={"": "python/src"},
    scripts=["tess"],
    cmdclass={"build_scripts": BuildCommand},
    # The command is static, so it suits every Linux.
    options={"bdist_wheel": {"plat_name": f"manylinux2014_{platform.machine()}"}},
)
