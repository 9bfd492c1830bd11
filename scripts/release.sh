#!/bin/sh
# Usage: scripts/release.sh OUTPUT_DIRECTORY VERSION OS/ARCHITECTURE...
# Writes one archive for each platform, and SHA256SUMS. `make release` runs it.
set -eu
mkdir -p "$1"
output_directory=$(cd "$1" && pwd)
version=$2
shift 2
cd "$(dirname "$0")/.."
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir "$staging_directory/completions"
for shell in bash zsh fish; do
	go run ./cmd/cutline completion "$shell" >"$staging_directory/completions/cutline.$shell"
done

archive_names=
for platform in "$@"; do
	name=cutline-$version-${platform%/*}-${platform#*/}
	root=$staging_directory/$name
	mkdir -p "$root/workloads" "$root/api/cutline/v1"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -o "$root/cutline" \
		-ldflags "-X github.com/muralto/cutline/internal/cli.releaseVersion=$version" ./cmd/cutline
	cp -R README.md CHANGELOG.md docs journal deploy "$staging_directory/completions" "$root"
	cp workloads/*.json workloads/FORMAT.md "$root/workloads"
	cp api/cutline/v1/*.proto "$root/api/cutline/v1"
	find "$root" -name '*.go' -delete
	tar -cf - --exclude=node_modules --exclude=dist --exclude=generated --exclude=build --exclude=__pycache__ \
		--exclude='.*_cache' --exclude='*.egg-info' examples python | tar -C "$root" -xf -
	tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
	archive_names="$archive_names $name.tar.gz"
	echo "$output_directory/$name.tar.gz"
done

cd "$output_directory"
# shellcheck disable=SC2086 # archive_names is a list of words.
if command -v sha256sum >/dev/null; then sha256sum $archive_names; else shasum -a 256 $archive_names; fi >SHA256SUMS
