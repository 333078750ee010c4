"""Seeded random calls on two mounts, each repeated on a local directory as the model."""

import contextlib
import dataclasses
import errno
import fcntl
import os
import random
import stat
import termios

import pytest

import io_uring
from mounts import open_descriptor

# RACKFS_MOUNT_SEED_COUNT selects a longer run.
SEED_COUNT = int(os.environ.get("RACKFS_MOUNT_SEED_COUNT", 3))
STEP_COUNT = 1500
MAX_HANDLE_COUNT = 8
FILE_NAMES = ("a", "b")
DIRECTORY_NAMES = ("x", "y")
OPEN_FLAGS = (0, 0, os.O_APPEND, os.O_TRUNC, os.O_EXCL, os.O_SYNC, os.O_NONBLOCK)


@dataclasses.dataclass
class Handle:
    mount_index: int
    actual: int
    model: int
    has_used_io_uring: bool = False


def capture_result(function, *arguments):
    """Returns the value and the errno name, of which one is None."""
    try:
        return function(*arguments), None
    except OSError as error:
        return None, errno.errorcode[error.errno]


def describe_attributes(attributes):
    size = attributes.st_size if stat.S_ISREG(attributes.st_mode) else None
    return attributes.st_mode, size, attributes.st_nlink > 0


def send_range(descriptor, length, offset):
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, offset, length), 0)


def get_relative_path(directory):
    """Returns the components of getcwd() below the root of the mount or of the model."""
    with open_descriptor(".", os.O_PATH) as origin, contextlib.ExitStack() as stack:
        stack.callback(os.fchdir, origin)
        os.fchdir(directory)
        return [name for name in os.getcwd().split("/") if name in DIRECTORY_NAMES]


def list_parent(directory):
    if not get_relative_path(directory):
        return None
    return sorted(os.listdir(f"/proc/self/fd/{directory}/.."))


def read_tree(root):
    return {path.relative_to(root): path.is_file() and path.read_bytes()
            for path in root.rglob("*")}


class DifferentialRun:
    def __init__(self, seed, mount_points, model_directory):
        self._random = random.Random(seed)
        self._roots = [
            Handle(index, os.open(path, os.O_RDONLY), os.open(model_directory, os.O_RDONLY))
            for index, path in enumerate(mount_points)]
        self._directories = []
        self._files = []
        self.successful_calls = set()

    def run_step(self):
        if self._files and self._random.random() < 0.75:
            self._call_on_file(self._random.choice(self._files))
        else:
            self._call_on_directory(self._random.choice(self._roots * 3 + self._directories))

    def close_handles(self):
        for handle in self._roots + self._directories + self._files:
            self._compare_call("close", os.close, handle)

    def _compare_call(self, name, function, *handles, allowed_errors=()):
        actual = capture_result(function, *(handle.actual for handle in handles))
        print(name, handles, str(actual)[:60])
        if actual[1] in allowed_errors:
            return
        assert actual == capture_result(function, *(handle.model for handle in handles)), name
        if actual[1] is None:
            self.successful_calls.add(name)

    def _open_entry(self, directory, name, flags, handles):
        (actual, actual_error), (model, model_error) = (
            capture_result(lambda parent: os.open(name, flags, 0o644, dir_fd=parent), descriptor)
            for descriptor in (directory.actual, directory.model))
        print("open", directory, name, oct(flags), actual, actual_error)
        assert actual_error == model_error
        if actual_error is None:
            handles.append(Handle(directory.mount_index, actual, model))
        if len(handles) > MAX_HANDLE_COUNT:
            self._compare_call("close", os.close, handles.pop(self._random.randrange(len(handles))))

    def _sync_other_mount(self, handle):
        """A write becomes visible to the other mount with its acknowledgement."""
        for file in self._files:
            if file.mount_index != handle.mount_index:
                os.fsync(file.actual)

    def _call_on_directory(self, directory):
        self._sync_other_mount(directory)
        choose = self._random.choice
        file_name, directory_name = choose(FILE_NAMES), choose(DIRECTORY_NAMES)
        print(f"{file_name=} {directory_name=}", end=" ")
        calls = {
            "mkdir": lambda parent: os.mkdir(directory_name, 0o750, dir_fd=parent),
            "rmdir": lambda parent: os.rmdir(directory_name, dir_fd=parent),
            "unlink": lambda parent: os.unlink(file_name, dir_fd=parent),
            "listdir": lambda parent: sorted(os.listdir(parent)),
            "getcwd": get_relative_path,
            "list_parent": list_parent,
            "stat": lambda parent: describe_attributes(os.stat(file_name, dir_fd=parent)),
        }
        name = choose((*calls, "mkdir", "opendir", "rename", "rename", "open", "open", "open"))
        if name == "open":
            flags = os.O_CREAT | os.O_RDWR | choose(OPEN_FLAGS)
            self._open_entry(directory, file_name, flags, self._files)
        elif name == "opendir":
            self._open_entry(directory, directory_name, os.O_DIRECTORY, self._directories)
        elif name == "rename":
            names = choose((FILE_NAMES, DIRECTORY_NAMES))
            source, destination = choose(names), choose(names)
            print(f"{source=} {destination=}", end=" ")
            target = choose([handle for handle in self._roots + self._directories
                             if handle.mount_index == directory.mount_index])
            # The kernel does not know that another mount has removed the target.
            may_differ = names == DIRECTORY_NAMES and os.fstat(target.model).st_nlink == 0
            self._compare_call(
                name, lambda old, new: os.rename(source, destination, src_dir_fd=old,
                                                 dst_dir_fd=new),
                directory, target, allowed_errors=("EINVAL", "ESTALE") if may_differ else ())
        else:
            self._compare_call(name, calls[name], directory)

    def _call_on_file(self, file):
        self._sync_other_mount(file)
        size = os.fstat(file.model).st_size
        offset = self._random.choice((0, size, max(0, size - 1), self._random.randrange(size + 99)))
        length = self._random.choice((1, 100, 4096, 9000))
        data = self._random.randbytes(length)
        print(f"{size=} {offset=} {length=}", end=" ")
        flags = self._random.choice((0, io_uring.WORKER_FLAG))
        calls = {
            "read": (os.read, length),
            "pread": (os.pread, length, offset),
            "write": (os.write, data),
            "pwrite": (os.pwrite, data, offset),
            "append": (os.pwritev, [data], 0, os.RWF_APPEND),
            "io_uring_read": (io_uring.read_range, length, offset, flags),
            "io_uring_write": (io_uring.write_range, data, offset, flags),
            "sendfile": (send_range, length, offset),
            "ftruncate": (os.ftruncate, offset),
            "fchmod": (os.fchmod, self._random.choice((0o600, 0o644))),
            "fstat": (lambda descriptor: describe_attributes(os.fstat(descriptor)),),
            "seek": (os.lseek, offset, os.SEEK_SET),
            "seek_end": (os.lseek, 0, os.SEEK_END),
            "tell": (os.lseek, 0, os.SEEK_CUR),
            "fionread": (fcntl.ioctl, termios.FIONREAD, bytes(4)),
        }
        name = self._random.choice(list(calls))
        function, *arguments = calls[name]
        uses_io_uring = name.startswith("io_uring")
        # Without root the mount may be unable to tell pread() from read().
        is_at_position = name in ("read", "write") or (
            (uses_io_uring or os.geteuid() != 0)
            and (size if name == "append" else offset) in (
                os.lseek(other.model, 0, os.SEEK_CUR) for other in self._files
                if os.path.sameopenfile(other.model, file.model)))
        may_refuse = name == "sendfile" or (file.has_used_io_uring and is_at_position)
        self._compare_call(name, lambda descriptor: function(descriptor, *arguments), file,
                           allowed_errors=("EINVAL",) if may_refuse else ())
        file.has_used_io_uring |= uses_io_uring


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_two_mounts_match_a_local_file_system(mount, other_mount, tmp_path, seed):
    model_directory = tmp_path / "model"
    model_directory.mkdir()
    run = DifferentialRun(seed, (mount, other_mount), model_directory)
    try:
        for _ in range(STEP_COUNT):
            run.run_step()
    finally:
        run.close_handles()
    assert read_tree(mount) == read_tree(other_mount) == read_tree(model_directory)
    assert {"read", "write", "io_uring_read", "io_uring_write", "rename"} <= run.successful_calls
