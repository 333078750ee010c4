"""The four client interfaces behind one method, execute(request, data).

A request has `kind`, `path` and sometimes `destination`. The reply has `outcome` (see history.py)
and, depending on the kind, `data`, `names` or `offset`.
"""

import errno
import functools
import json
import os
import select
import signal
import subprocess
import time
import tomllib
import uuid

try:
    import boto3
    import botocore.config
    import botocore.exceptions
except ImportError:
    boto3 = None

CLIENT_TIMEOUT_SECONDS = 10
# Longer than the session timeout of the audit's own cluster.
CLIENT_PAUSE_SECONDS = 14
HANG_TIMEOUT_SECONDS = 90
MIB = 1 << 20


def run_command(binary, config, *arguments, data=b"", timeout_ms=CLIENT_TIMEOUT_SECONDS * 1000,
                hang_timeout_seconds=HANG_TIMEOUT_SECONDS):
    command = [binary, "--config", config, "--timeout", f"{timeout_ms}ms", *arguments]
    return subprocess.run(command, input=data, capture_output=True, timeout=hang_timeout_seconds)


class CommandLine:
    name = "cli"
    ARGUMENTS = {
        "create": "put - {path}",
        "replace": "put --overwrite - {path}",
        "read": "cat {path}",
        "list": "ls --json {path}",
        "mkdir": "mkdir {path}",
        "remove": "rm {path}",
        "purge": "rm -r --purge {path}",
        "undelete": "undelete {path}",
        "rename": "mv -T {path} {destination}",
        "rename_over": "mv -T --overwrite {path} {destination}",
        "snapshot": "snapshot {path} {destination}",
        "write": "write - {path} --offset 0",
        "append": "append - {path}",
        "append_record": "append --record - {path}",
    }
    OUTCOME_BY_MESSAGE = {
        # A refusal after the command has consumed its pipe.
        "nothing was stored": "refused",
        "no such file": "not_found", "has no entry": "not_found", "already exists": "exists",
        "permission denied": "denied", "retention lock": "denied", "quota": "denied",
        "revoked": "denied", "parent directory": "not_found",
    }
    kinds = tuple(ARGUMENTS)

    def __init__(self, binary, config, timeout_ms):
        self._run_command = functools.partial(run_command, binary, config, timeout_ms=timeout_ms)

    def execute(self, request, data):
        kind = request["kind"]
        arguments = [word.format(**request) for word in self.ARGUMENTS[kind].split()]
        try:
            process = self._run_command(*arguments, data=data)
        except subprocess.TimeoutExpired:
            return {"outcome": "hang"}
        reply = {"data": process.stdout} if kind == "read" else {}
        if process.returncode != 0:
            message = process.stderr.decode(errors="replace")
            outcome = self._classify_failure(process.returncode, message)
            return {**reply, "outcome": outcome, "message": message}
        if kind == "list":
            reply["names"] = [entry["name"] for entry in json.loads(process.stdout)]
        if kind == "append_record":
            reply["offset"] = int(process.stdout)
        return {**reply, "outcome": "ok"}

    def _classify_failure(self, exit_status, message):
        if exit_status != 1:
            return "refused" if exit_status == 75 else "undocumented"
        matches = (outcome for text, outcome in self.OUTCOME_BY_MESSAGE.items() if text in message)
        return next(matches, "unknown")


class Library:
    name = "library"
    kinds = (*CommandLine.kinds, "reread", "burst")

    def __init__(self, driver, config, timeout_ms):
        self._command = [driver, config, str(timeout_ms)]
        self._process = None

    def execute(self, request, data):
        if self._process is None:
            self._process = subprocess.Popen(
                self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        process = self._process
        process.stdin.write(json.dumps({**request, "size": len(data)}).encode() + b"\n" + data)
        process.stdin.flush()
        if "pause_after_seconds" in request:
            time.sleep(request["pause_after_seconds"])
            process.send_signal(signal.SIGSTOP)
            time.sleep(CLIENT_PAUSE_SECONDS)
            process.send_signal(signal.SIGCONT)
        is_ready = select.select([process.stdout], [], [], HANG_TIMEOUT_SECONDS)[0]
        line = process.stdout.readline() if is_ready else b""
        if not line:
            process.kill()
            self._process = None
            message = f"audit_driver ended with exit_status={process.wait()}"
            return {"outcome": "undocumented" if is_ready else "hang", "message": message}
        reply = json.loads(line)
        output = process.stdout.read(reply.pop("size"))
        return {**reply, "data": output} if request["kind"] in ("read", "reread") else reply

    def close(self):
        if self._process is not None:
            self._process.kill()
            self._process.communicate()
            self._process = None


class S3:
    name = "s3"
    kinds = ("create", "replace", "read", "list", "delete")
    PART_SIZE = 5 * MIB
    OUTCOME_BY_STATUS = {
        403: "denied", 404: "not_found", 412: "exists", 500: "unknown", 503: "refused",
    }

    def __init__(self, endpoint, config):
        keys = tomllib.loads(config.read_text())
        self._client = boto3.client(
            "s3", endpoint_url=endpoint, region_name="us-east-1",
            aws_access_key_id=keys["access_key"], aws_secret_access_key=keys["secret_key"],
            config=botocore.config.Config(
                retries={"total_max_attempts": 1}, read_timeout=HANG_TIMEOUT_SECONDS, proxies={},
                s3={"addressing_style": "path"}))
        self._is_exclusive = False
        for operation in ("PutObject", "CompleteMultipartUpload"):
            self._client.meta.events.register(f"before-sign.s3.{operation}", self._add_condition)

    def _add_condition(self, request, **_):
        """Debian's boto3 predates the parameter IfNoneMatch."""
        if self._is_exclusive:
            request.headers["If-None-Match"] = "*"

    def execute(self, request, data):
        self._is_exclusive = request["kind"] == "create"
        _, bucket, key = request["path"].split("/", 2)
        try:
            return {"outcome": "ok", **self._send_request(request["kind"], bucket, key, data)}
        except botocore.exceptions.ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            outcome = self.OUTCOME_BY_STATUS.get(status, "undocumented")
            return {"outcome": outcome, "message": str(error)}
        except botocore.exceptions.ReadTimeoutError:
            return {"outcome": "hang"}
        except botocore.exceptions.BotoCoreError as error:
            return {"outcome": "unknown", "message": str(error)}

    def _send_request(self, kind, bucket, key, data):
        if kind == "read":
            return {"data": self._client.get_object(Bucket=bucket, Key=key)["Body"].read()}
        if kind == "list":
            page = self._client.list_objects_v2(Bucket=bucket, Prefix=key + "/")
            return {"names": [item["Key"][len(key) + 1:] for item in page.get("Contents", [])]}
        if kind == "delete":
            self._client.delete_object(Bucket=bucket, Key=key)
        elif len(data) > self.PART_SIZE:
            self._upload_parts({"Bucket": bucket, "Key": key}, data)
        else:
            self._client.put_object(Bucket=bucket, Key=key, Body=data)
        return {}

    def _upload_parts(self, target, data):
        target["UploadId"] = self._client.create_multipart_upload(**target)["UploadId"]
        parts = []
        for number, offset in enumerate(range(0, len(data), self.PART_SIZE), 1):
            body = data[offset:offset + self.PART_SIZE]
            part = self._client.upload_part(**target, PartNumber=number, Body=body)
            parts.append({"PartNumber": number, "ETag": part["ETag"]})
        self._client.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})


class Mount:
    name = "mount"
    kinds = ("replace", "read", "reread", "list", "remove", "rename_over", "write", "append_record")
    MAX_OPEN_FILE_COUNT = 8
    OUTCOME_BY_ERRNO = {
        errno.ENOENT: "not_found", errno.EIO: "unknown", errno.EPERM: "denied",
        errno.EACCES: "denied", errno.EDQUOT: "denied",
    }

    def __init__(self, mount_point, temporary_directory):
        """`temporary_directory` is a path in the cluster for files that await their rename."""
        self._mount_point = str(mount_point)
        self._temporary_directory = self._mount_point + temporary_directory
        self._descriptors = {}

    def execute(self, request, data):
        try:
            return {"outcome": "ok", **self._call_kernel(request, data)}
        except OSError as error:
            outcome = self.OUTCOME_BY_ERRNO.get(error.errno, "undocumented")
            return {"outcome": outcome, "message": str(error)}

    def _call_kernel(self, request, data):
        kind, path = request["kind"], self._mount_point + request["path"]
        if kind == "read":
            with open(path, "rb", buffering=0) as file:
                return {"data": b"".join(iter(lambda: file.read(MIB), b""))}
        if kind == "reread":
            return {"data": os.pread(self._get_descriptor(path), MIB, 0)}
        if kind == "list":
            return {"names": os.listdir(path)}
        if kind == "remove":
            os.unlink(path)
        elif kind == "rename_over":
            os.rename(path, self._mount_point + request["destination"])
        elif kind == "replace":
            temporary_path = f"{self._temporary_directory}/{uuid.uuid4()}"
            self._write_file(temporary_path, os.O_CREAT | os.O_EXCL, data)
            os.rename(temporary_path, path)
        else:
            self._write_file(path, os.O_APPEND if kind == "append_record" else 0, data)
        return {}

    @staticmethod
    def _write_file(path, flags, data):
        """Relies on close() alone for the acknowledgement."""
        with open(os.open(path, os.O_WRONLY | flags), "wb") as file:
            file.write(data)

    def _get_descriptor(self, path):
        if path not in self._descriptors:
            if len(self._descriptors) == self.MAX_OPEN_FILE_COUNT:
                os.close(self._descriptors.pop(next(iter(self._descriptors))))
            self._descriptors[path] = os.open(path, os.O_RDONLY)
        return self._descriptors[path]
