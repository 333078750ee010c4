"""A concatenation of 10,000 sources, the documented maximum, must work with long paths too."""

import subprocess

from client_harness import IS_CONTROL, run_reproduction, start_cluster

SOURCE = r"""
int main(int, char** arguments) {
  const auto client = CreateClient();
  const std::string path = arguments[1];
  const auto content = rackfs::Buffer::CopyFrom("abc");
  TakeValue(client->WriteFile({.path = path, .create_parents = true}, content).Get());
  const std::vector<rackfs::ConcatenationSource> sources(10000, {path});
  const absl::Status status = client->Concatenate(sources, {.path = "/joined"}).Get().status();
  std::printf("%.200s\n", status.ToString().c_str());
}
"""


def count_violations():
    name = "a" * (10 if IS_CONTROL else 200)
    with start_cluster() as cluster:
        program = cluster.compile_program(SOURCE)
        status = subprocess.check_output([program, f"/{name}/{name}"], text=True).strip()
    print(status)
    return int(status != "OK")


run_reproduction(count_violations)
