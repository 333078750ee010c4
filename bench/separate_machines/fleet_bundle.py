"""Collects one build of rackfs and all that a run needs, for machines without those packages."""

import os
import shutil
import subprocess
from pathlib import Path

from fleet_plan import CLUSTER_ID
from local_cluster import REPOSITORY
from storage_system import compile_load_program

SYSTEM_PROGRAMS = ("ip", "tc", "nft", "mkfs.ext4")
NFTABLES_MODULE = Path("/usr/lib/python3/dist-packages/nftables")
# These belong to the machine's own dynamic loader and compiler runtime.
SYSTEM_LIBRARY_PREFIXES = ("libc.so", "libm.so", "libgcc_s.so", "libstdc++.so")


def create_bundle(checkout: Path, bundle: Path) -> None:
    build_directory = checkout.resolve() / "build/release"
    programs, libraries = bundle / "bin", bundle / "lib"
    programs.mkdir(parents=True)
    libraries.mkdir()
    compile_load_program(programs / "rackfs_load", "rackfs_store.cc", f"-I{checkout}/include",
                         str(build_directory / "librackfs.so"), f"-Wl,-rpath,{build_directory}")
    shutil.copy(build_directory / "rackfs", programs)
    for name in SYSTEM_PROGRAMS:
        shutil.copy(shutil.which(name) or name, programs / name)
    dependencies = subprocess.check_output(["ldd", *programs.iterdir()], text=True)
    for path in {Path(line.split()[2]) for line in dependencies.splitlines() if "=>" in line}:
        if not path.name.startswith(SYSTEM_LIBRARY_PREFIXES):
            shutil.copy(path, libraries)
    subprocess.run(["strip", "--strip-debug", programs / "rackfs", *libraries.glob("librackfs*")],
                   check=True)
    shutil.copytree(NFTABLES_MODULE, bundle / "python/nftables")
    topology = (REPOSITORY / "examples/topology.toml").read_text()
    subprocess.run([programs / "rackfs", "init", "/dev/stdin", bundle / "keys"],
                   input=topology.replace('"archive"', f'"{CLUSTER_ID}"'), text=True,
                   stdout=subprocess.DEVNULL, check=True)
    shutil.rmtree(bundle / "keys/hosts")


def activate_bundle(bundle: Path) -> None:
    """Makes the child processes use the programs and libraries of `bundle`."""
    os.environ.update(PATH=f"{bundle}/bin:{os.environ['PATH']}", LD_LIBRARY_PATH=f"{bundle}/lib",
                      PYTHONPATH=f"{bundle}/python", RACKFS_DISABLE_POLLING="1")
