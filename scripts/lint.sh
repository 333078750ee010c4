#!/usr/bin/env bash
# Runs the formatter, linters and type checker. $1 is a build directory with the generated headers.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
build_directory=${1:?usage: lint.sh BUILD_DIRECTORY}

# A failed check does not prevent the later ones.
exit_status=0
trap 'exit_status=1' ERR

list_files() { git ls-files --cached --others --exclude-standard -z -- "$@"; }

list_files '*.h' '*.cc' | xargs -0 clang-format-19 --dry-run --Werror
list_files '*.sh' .ci/run | xargs -0 shellcheck
list_files '*.py' | xargs -0 /usr/bin/python3 -m flake8 --max-line-length=100
list_files '*.py' ':!tests' |
  MYPYPATH=$(find tests -mindepth 1 -maxdepth 1 -type d -printf '%p:') \
    xargs -0 /usr/bin/python3 -m mypy --strict --follow-imports=silent
# The filter drops clang-tidy's count of suppressed warnings in system headers.
list_files '*.cc' | xargs -0 --max-args=1 --max-procs="$(nproc)" \
  clang-tidy-22 -p "$build_directory" --quiet 2>&1 | sed '/ warnings\? generated\.$/d'
exit "$exit_status"
