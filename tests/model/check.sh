#!/usr/bin/env bash
# Verifies paxos.pml with SPIN, and checks that it fails without each part of the restart rule.
# Every search that passes is exhaustive within its bounds. Needs spin, cc and 1 GiB of memory.
set -euo pipefail

model_path="$(dirname "$(realpath "$0")")/paxos.pml"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT

# check_model NAME EXPECTED_RESULT DEFINITION...
check_model() (
  name="$1" expected_result="$2"
  shift 2
  mkdir "$work_directory/$name"
  cd "$work_directory/$name"
  spin "$@" -a "$model_path"
  cc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=1000 pan.c -o pan
  ./pan -n -m10000 -w24 >report.txt || true
  if grep -q 'assertion violated' report.txt; then
    result=violated
  elif grep -q 'errors: 0' report.txt && ! grep -qE 'not completed|too small' report.txt; then
    result=verified
  else
    result=incomplete
  fi
  echo "$name: $result, $(awk '/states, stored/ { print $1 }' report.txt) states ($*)"
  if [[ "$result" != "$expected_result" ]]; then
    cat report.txt
    echo "$name: expected_result=$expected_result actual_result=$result" >&2
    exit 1
  fi
)

check_model two_restarts verified -DBALLOTS=2 -DSLOTS=3 -DRESTARTS=2 &
background_pid=$!
exit_status=0
check_model three_ballots verified -DBALLOTS=3 -DSLOTS=2 -DRESTARTS=1 -DMERGE_SECOND_PREPARES ||
  exit_status=1
wait "$background_pid" || exit_status=1
for weakening in ANY_THREE SINGLE_PREPARE NO_RECOVERY; do
  check_model "${weakening,,}" violated -DBALLOTS=2 -DSLOTS=3 -DRESTARTS=2 "-D$weakening" ||
    exit_status=1
done
exit "$exit_status"
