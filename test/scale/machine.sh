#!/usr/bin/env bash
# Runs one step of the scale test on one machine. docs/testing.md lists the steps in order.
#
# usage: machine.sh STEP [ARGUMENT...]
#
# Required: RANGEFS_MANAGERS, and these directories:
#   PROGRAM_DIRECTORY   rangefs, probe, and the certificate directories manager-tls, server-tls and admin-tls
#   DATA_DIRECTORY      the state of this machine's daemons
#   OUTPUT_DIRECTORY    logs and reports
set -euo pipefail

: "${RANGEFS_MANAGERS:?}" "${PROGRAM_DIRECTORY:?}" "${DATA_DIRECTORY:?}" "${OUTPUT_DIRECTORY:?}"
: "${CLIENT_COUNT:=256}" "${FRAME_RATE:=4000}" "${DURATION_SECONDS:=120}" "${SETUP_SECONDS:=25}" "${FILE_SYSTEM_COUNT:=40}"
# The prefill is sized for this rate, so that the partitions have enough inodes for the growth storm.
: "${PREFILL_RATE:=$((10 * FRAME_RATE))}"
: "${REPAIR_DELAY:=20s}" "${LISTEN_HOST:=0.0.0.0}" "${BASE_PORT:=7400}" "${TIMEOUT_SECONDS:=40}"
export PATH=$PROGRAM_DIRECTORY:$PATH RANGEFS_TLS_DIR=$PROGRAM_DIRECTORY/admin-tls
readonly file_system_prefix=bench-t50000 start_directory=bench-t50000-00:/start-time

log_event() { echo "$(date +%s.%3N) $*" | tee -a "$OUTPUT_DIRECTORY/events.txt"; }

# start_daemon ROLE HOST PORT [FLAG...]
start_daemon() {
  rangefs "$1" run --name "$2-$3" --listen "$LISTEN_HOST:$3" --advertise "$2:$3" --data-dir "$DATA_DIRECTORY/$3" \
    --tls-dir "$PROGRAM_DIRECTORY/$1-tls" "${@:4}" >"$OUTPUT_DIRECTORY/$1-$3.log" 2>&1 &
  echo $! >>"$OUTPUT_DIRECTORY/process-ids.txt"
}

# wait_for_status KEY=VALUE... returns when one output of 'rangefs status --json' has all these values.
wait_for_status() {
  local deadline=$((SECONDS + TIMEOUT_SECONDS)) status condition
  while ((SECONDS < deadline)); do
    sleep 0.5
    status=$(rangefs status --json --timeout 3s | tr -d ' \n') || continue
    for condition; do
      [[ $status == *"\"${condition%=*}\":${condition#*=},"* ]] || continue 2
    done
    log_event "reached $*"
    return
  done
  echo "the status lacks $* after $TIMEOUT_SECONDS s: ${status:0:2000}" >&2
  return 1
}

# The shards read the common start time from the name of a directory.
get_start_time() { rangefs ls "$start_directory"; }

# wait_for_second SECOND returns at that second of the measurement.
wait_for_second() {
  local deadline
  deadline=$(($(get_start_time) + DURATION_SECONDS / 10 + $1))
  while ((EPOCHSECONDS < deadline)); do sleep 0.05; done
}

case ${1:-} in
manager) # HOST
  log_event "starting the manager"
  start_daemon manager "$2" "$BASE_PORT" --repair-delay "$REPAIR_DELAY"
  ;;
servers) # HOST ZONE COUNT
  log_event "starting $4 servers"
  for ((index = 0; index < $4; index++)); do
    GOMAXPROCS=2 start_daemon server "$2" $((BASE_PORT + 10 + index)) --host "$2" --zone "$3"
  done
  ;;
prepare) # SERVER_COUNT
  probe observe --duration 10m >"$OUTPUT_DIRECTORY/samples.jsonl" 2>"$OUTPUT_DIRECTORY/observe.log" &
  echo $! >>"$OUTPUT_DIRECTORY/process-ids.txt"
  wait_for_status "live_server_count=$2"
  seq -f "$file_system_prefix-%02g" 0 $((FILE_SYSTEM_COUNT - 1)) |
    xargs -P "$FILE_SYSTEM_COUNT" -I '{}' rangefs fs create '{}' --partition-threshold 50000 >/dev/null
  log_event "created $FILE_SYSTEM_COUNT file systems"
  wait_for_status creating_partition_count=0 unavailable_partition_count=0 under_replicated_partition_count=0
  ;;
schedule)
  rangefs mkdir -p "$start_directory/$((EPOCHSECONDS + SETUP_SECONDS))"
  ;;
load) # SHARD_INDEX SHARD_COUNT
  rangefs bench --clients "$CLIENT_COUNT" --rate "$FRAME_RATE" --expected-rate "$PREFILL_RATE" --duration "${DURATION_SECONDS}s" \
    --file-systems "$FILE_SYSTEM_COUNT" --round-trip 3ms --shard "$2/$3" --start-at "$(get_start_time)" --json \
    >"$OUTPUT_DIRECTORY/shard.json" 2>"$OUTPUT_DIRECTORY/bench.log"
  ;;
storm) # SECOND
  wait_for_second "$2"
  probe storm --minimum-threshold 200 --duration 30s | tee "$OUTPUT_DIRECTORY/storm.json"
  ;;
wait) # SECOND
  wait_for_second "$2"
  log_event "second $2"
  ;;
check) # LIVE_SERVER_COUNT
  wait_for_status "live_server_count=$2" unavailable_partition_count=0 under_replicated_partition_count=0 deleting_replica_count=0 || true
  log_event "starting fsck"
  exit_code=0
  rangefs fsck --json >"$OUTPUT_DIRECTORY/fsck.json" || exit_code=$?
  log_event "fsck ended with exit code $exit_code"
  exit "$exit_code"
  ;;
*)
  echo "usage: $0 manager|servers|prepare|schedule|load|storm|wait|check [ARGUMENT...]" >&2
  exit 2
  ;;
esac
