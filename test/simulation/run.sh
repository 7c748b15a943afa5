#!/usr/bin/env bash
# Runs many seeds of the simulation in parallel processes, and prints the totals and the failed seeds.
#
# usage: test/simulation/run.sh FIRST_SEED SEED_COUNT PROCESS_COUNT OUTPUT_DIRECTORY [test flags]
set -euo pipefail

if (($# < 4)); then
  echo "usage: $0 FIRST_SEED SEED_COUNT PROCESS_COUNT OUTPUT_DIRECTORY [test flags]" >&2
  exit 2
fi
first_seed=$1 seed_count=$2 process_count=$3
mkdir -p "$4"
output_directory=$(realpath "$4")
shift 4

rm -f "$output_directory"/seed-*.{out,log,json}
(cd "$(dirname "$0")" && go test -c -o "$output_directory/simulation.test" .)

# One process per seed confines a panic or a deadlock to that seed. One thread per process costs least.
export GOMAXPROCS=${GOMAXPROCS:-1} GOGC=${GOGC:-400}
# shellcheck disable=SC2016 # The inner shell expands these.
seq "$first_seed" $((first_seed + seed_count - 1)) | xargs -P "$process_count" -I '{}' bash -c '
  directory=$1 seed=$2
  shift 2
  if "$directory/simulation.test" -test.run ^TestSimulation$ -test.v -test.timeout 3m -first-seed "$seed" -seed-count 1 \
    -failure-directory "$directory" "$@" >"$directory/seed-$seed.out" 2>&1; then
    grep -o "result seed=.*" "$directory/seed-$seed.out"
    rm "$directory/seed-$seed.out"
  else
    echo "failed seed=$seed $directory/seed-$seed.out"
  fi' bash "$output_directory" '{}' "$@" >"$output_directory/results.txt"

awk '
  $1 == "failed" { failed_count++; print; next }
  { passed_count++; for (i = 3; i <= NF && split($i, pair, "=") == 2; i++) { names[i] = pair[1]; totals[i] += pair[2] } }
  END {
    printf "passed=%d failed=%d", passed_count, failed_count
    for (i = 3; i in names; i++) printf " %s=%d", names[i], totals[i]
    print ""
    exit failed_count > 0
  }' "$output_directory/results.txt"
