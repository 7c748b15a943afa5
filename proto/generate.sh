#!/bin/sh
# Regenerates internal/protocol/pb from the given .proto files (default: all). Requires protoc.
set -eu
cd "$(dirname "$0")"
[ $# -gt 0 ] || set -- *.proto
protoc \
	--plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
	--plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
	--go_out=paths=source_relative:../internal/protocol/pb \
	--go-vtproto_out=paths=source_relative,features=marshal+unmarshal+size+clone+equal:../internal/protocol/pb \
	"$@"
