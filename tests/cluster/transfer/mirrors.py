"""Runs `rackfs sync`, and compares its trees without the code of that command."""

SMALL_CLUSTER_OPTIONS = ("--racks=3", "--chunkservers-per-rack=1")


def describe_tree(cluster, root):
    """Returns the content and the mirrored properties of each path."""
    def describe_entry(path):
        entry = cluster.get_report("stat", path)
        attributes = {key: value for key, value in entry["attributes"].items()
                      if not key.startswith("mirror.")}
        has_content = entry["type"] == "file" and "posix.symlink" not in attributes
        return (entry["type"], entry["modification_time_unix_ns"], entry.get("retain_until"),
                attributes, cluster.read_file(path) if has_content else None)

    paths = [root, *(entry["path"] for entry in cluster.get_report("ls", "-r", root))]
    return {path[len(root):]: describe_entry(path) for path in paths}


class Mirror:
    def __init__(self, source, source_path, destination, destination_path):
        self.source, self.source_path = source, source_path
        self.destination, self.destination_path = destination, destination_path
        self.arguments = ("sync", source_path, destination_path, "--destination-config",
                          destination.config_file)

    def get_reverse_mirror(self):
        return Mirror(self.destination, self.destination_path, self.source, self.source_path)

    def change_source(self, *arguments, stdin=b""):
        """An argument that begins with "./" is a path in the tree."""
        self.source.run_command(*(self.source_path + argument[1:] if argument.startswith("./")
                                  else argument for argument in map(str, arguments)), stdin=stdin)

    def change_destination(self, *arguments, stdin=b""):
        self.get_reverse_mirror().change_source(*arguments, stdin=stdin)

    def write_source_files(self, contents):
        for path, content in contents.items():
            self.change_source("put", "--parents", "--overwrite", "-", f"./{path}", stdin=content)

    def run_sync(self, *options):
        """Returns the report, without the counts that are zero."""
        report = self.source.get_report(*self.arguments, *options)
        return {**report, "changes": {action: count for action, count in report["changes"].items()
                                      if count}}

    def list_changes(self, *options):
        output = self.source.run_command(*self.arguments, "--dry-run", *options)
        return [" ".join(line.split()) for line in output.decode().splitlines()]

    def get_error(self, *options):
        return self.source.get_error(*self.arguments, *options)

    def describe_source(self):
        return describe_tree(self.source, self.source_path)

    def describe_destination(self):
        return describe_tree(self.destination, self.destination_path)

    def check_equal_trees(self):
        assert self.describe_destination() == self.describe_source()

    def list_uploads(self):
        return self.destination.get_report("uploads", "list", self.destination_path)

    def list_trashed_paths(self):
        return sorted(entry["path"][len(self.destination_path) + 1:] for entry in
                      self.destination.get_report("trash", "list", self.destination_path))
