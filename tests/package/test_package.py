"""The Debian package and a build from a clone, used outside the checkout: `make test-package`."""

import re
import subprocess

import pytest

from local_cluster import BINARY, MIB, REPOSITORY, LocalCluster, generate_bytes, wait_until
from workload import Workload

CONTENT = generate_bytes(32 * MIB)


def run_program(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), check=True, text=True,
                          stdout=subprocess.PIPE, **options).stdout


@pytest.fixture(scope="module")
def package_file():
    [path] = (REPOSITORY / BINARY).parent.glob("rackfs_*.deb")
    return path


@pytest.fixture(scope="module")
def prefix(package_file, tmp_path_factory):
    """The directory /usr of the unpacked package."""
    root = tmp_path_factory.mktemp("package")
    run_program("dpkg-deb", "--extract", package_file, root)
    return root / "usr"


@pytest.fixture
def start_cluster(tmp_path, monkeypatch):
    """A function that starts a cluster with the given binary."""
    monkeypatch.chdir(tmp_path)
    cluster = LocalCluster(tmp_path / "cluster")

    def start_nodes(binary):
        cluster.program = [binary]
        cluster.start_nodes("--chunk-size=1MiB", settings={"liveness.dead_timeout": "2s"})
        return cluster

    yield start_nodes
    cluster.stop_nodes()


def run_main_job(cluster, directory):
    """Two teams store and read files while a rack is lost and repaired."""
    cluster.write_file("/archive", CONTENT)
    cluster.run_command("team", "add", "video", "--client-config", directory / "video.toml")
    team_config = ("--config", directory / "video.toml")

    with Workload(cluster, pause_seconds=0.1) as workload:
        workload.wait_for_steps(2)
        cluster.signal_nodes(rack="rack2")
        cluster.run_command("put", "-", "/video/film", *team_config, stdin=CONTENT[::-1])
        assert cluster.read_file("/archive") == CONTENT
        wait_until(lambda: cluster.find_underreplicated_chunks(["/archive", "/video/film"]) == [])
        workload.wait_for_steps(2)

    workload.verify_results()
    assert cluster.run_command("cat", "/video/film", *team_config) == CONTENT[::-1]


def test_packaged_binary_runs_main_job(prefix, start_cluster, tmp_path):
    run_main_job(start_cluster(prefix / "bin/rackfs"), tmp_path)


def test_build_from_git_url_runs_main_job(start_cluster, tmp_path):
    run_program("git", "clone", "--quiet", REPOSITORY.as_uri(), tmp_path / "clone")
    run_program("make", "--directory", tmp_path / "clone")

    run_main_job(start_cluster(tmp_path / "clone/build/release/rackfs"), tmp_path)


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_outside_project_links_library(prefix, start_cluster, tmp_path, compiler):
    cluster = start_cluster(prefix / "bin/rackfs")
    (tmp_path / "input").write_bytes(CONTENT)
    run_program("cmake", "-S", prefix / "share/doc/rackfs/examples", "-B", "build", "-G", "Ninja",
                f"-DCMAKE_PREFIX_PATH={prefix}", f"-DCMAKE_CXX_COMPILER={compiler}")
    run_program("cmake", "--build", "build")

    run_program("build/store_file", cluster.config_file, "input", "/project/file")

    assert cluster.read_file("/project/file") == CONTENT


def test_program_links_library_with_pkg_config(prefix, start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(prefix / "bin/rackfs")
    (tmp_path / "input").write_bytes(CONTENT)
    monkeypatch.setenv("PKG_CONFIG_PATH", str(prefix / "lib/pkgconfig"))
    flags = run_program("pkg-config", "--cflags", "--libs", "rackfs").split()
    run_program("g++", "-std=c++20", prefix / "share/doc/rackfs/examples/store_file.cc", *flags,
                f"-Wl,-rpath,{prefix}/lib", "-o", "store_file")

    run_program("./store_file", cluster.config_file, "input", "/project/file")

    assert cluster.read_file("/project/file") == CONTENT


def test_package_depends_on_every_linked_library(package_file, prefix):
    dependencies = run_program("dpkg-deb", "--field", package_file, "Depends")
    headers = run_program("objdump", "-p", prefix / "bin/rackfs", prefix / "lib/librackfs.so")

    for library in set(re.findall(r"NEEDED +(\S+)", headers)):
        owners = run_program("dpkg-query", "--search", f"*/x86_64-linux-gnu/{library}")
        assert any(line.split(":")[0] in dependencies for line in owners.splitlines()), library
    assert "PATH" not in headers


@pytest.mark.parametrize("words, expected_words", [
    ("rackfs mast", ["master", "master-state"]),
    ("rackfs team key r", ["revoke"]),
    ("rackfs --config client.toml put --over", ["--overwrite"]),
])
def test_completion_offers_commands_and_options(prefix, words, expected_words):
    output = run_program("bash", "-c", f"""
        source {prefix}/share/bash-completion/completions/rackfs
        COMP_WORDS=({words}) COMP_CWORD={words.count(" ")}
        _rackfs_complete {prefix}/bin/rackfs
        echo "${{COMPREPLY[@]}}" """)

    assert output.split() == expected_words


@pytest.mark.root
def test_installation_creates_user_and_valid_units(package_file, tmp_path):
    """Installs into overlays in a private mount namespace, which leaves the machine unchanged."""
    output = run_program("unshare", "--mount", "bash", "-euc", f"""
        mount -t tmpfs tmpfs {tmp_path}
        mount -t tmpfs tmpfs /run
        for directory in /etc /usr /var; do
          mkdir {tmp_path}$directory{{,.work}}
          mount -t overlay overlay $directory \\
            -o lowerdir=$directory,upperdir={tmp_path}$directory,workdir={tmp_path}$directory.work
        done
        dpkg --install {package_file}
        systemd-analyze verify rackfs-master@master1.service rackfs-chunkserver@store11.service
        systemd-analyze verify rackfs-s3@gateway.service rackfs-mount@root.service
        systemd-analyze verify rackfs-sync@video.service
        runuser -u rackfs -- rackfs --version
        stat --format '%U %a' /var/lib/rackfs
        dpkg --purge rackfs""")

    assert re.search(r"^rackfs \d.*\nrackfs 750$", output, re.MULTILINE)
