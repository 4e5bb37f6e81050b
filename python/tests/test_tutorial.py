import os
import re
import shutil
import subprocess
import venv
from pathlib import Path

TOP = Path(__file__).parents[2]


def test_the_tutorials_grid_runs_a_virtual_environment(tmp_path):
    venv.create(tmp_path / "env", system_site_packages=True, symlinks=True)
    shutil.copytree(TOP / "examples/tutorial", work := tmp_path / "work")
    start = re.search(r"```sh\n(.*?)```", (TOP / "docs/physicists/tutorial.md").read_text(), re.DOTALL)[1]
    script = f"trap 'tess down --dir grid' EXIT\n{start}tess submit --wait -- $PYTHON -c 'import uproot'"
    env = os.environ | {"PATH": f"{tmp_path}/env/bin:{os.environ['PATH']}"}
    subprocess.run(["sh", "-ec", script], cwd=work, env=env, check=True)
