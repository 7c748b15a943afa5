#!/bin/sh
# Builds dist/rangefs_VERSION_ARCH.deb. Needs Go and Git. GOARCH selects another architecture.
set -eu
cd "$(dirname "$0")/.."
mkdir -p dist/staging
GOARCH=$(go env GOARCH)
CGO_ENABLED=0 go build -trimpath -buildvcs=true -o dist/staging/rangefs ./cmd/rangefs
# In a Debian version, "~" sorts a pre-release before its release.
VERSION=$(go version -m dist/staging/rangefs | awk '$1 == "mod" { sub(/^v/, "", $3); gsub(/-/, "~", $3); print $3 }')
MAINTAINER=${MAINTAINER:-$(git log -1 --format='%an <%ae>')}

run_on_host() { GOARCH=$(go env GOHOSTARCH) CGO_ENABLED=0 go "$@"; }
for shell in bash zsh fish; do
	run_on_host run -trimpath ./cmd/rangefs completion $shell >dist/staging/completion.$shell
done
GOBIN="$PWD/dist/staging" run_on_host install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.43.0
export GOARCH VERSION MAINTAINER
dist/staging/nfpm package --config packaging/nfpm.yaml --packager deb --target dist
rm -r dist/staging
