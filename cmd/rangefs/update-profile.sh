#!/bin/bash
# Rewrites default.pgo, with which `go build` optimizes this command, from a run of frame output.
# Needs curl and jq. Its arguments go to `rangefs bench`.
set -euo pipefail
cd "$(dirname "$0")"
directory=$(mktemp -d /var/tmp/rangefs-profile.XXXXXX)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT
rangefs=$directory/rangefs cluster=$directory/cluster/cluster.json
go build -trimpath -pgo=off -o "$rangefs" .

"$rangefs" dev --dir "$directory/cluster" --base-port 0 --server-count 3 --http >/dev/null &
until [ -s "$cluster" ]; do
	kill -0 $!
	sleep 0.2
done
profilers=()
for address in $(jq -r '.nodes[] | select(.role == "server").http_address' "$cluster"); do
	(sleep 10 && curl -fsS -o "$directory/${address##*:}.pprof" "$address/debug/pprof/profile?seconds=22") &
	profilers+=($!)
done
"$rangefs" bench --managers "$(jq -r '.managers | join(",")' "$cluster")" --duration 30s --processes 2 \
	--cpu-profile "$directory/client.pprof" "$@"
wait "${profilers[@]}"
go tool pprof -proto "$directory"/*.pprof >default.pgo
