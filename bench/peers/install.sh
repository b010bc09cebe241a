#!/usr/bin/env bash
# Installs the peers, peerbench and cascade under one directory:
#
#   install.sh --prefix DIRECTORY [--peers "postgres mysql valkey etcd tigerbeetle"]
#
# It needs Go, micromamba and npm. Of TigerBeetle it installs only the client; the
# other scripts take the path of your binary, which must not be older.
# Each subdirectory is self-contained and can be
# copied to another path or machine; the largest, mysql, has about 330 MiB. A
# copy of postgres creates a symbolic link at its original path when it starts.
source "$(dirname "$0")/../common.sh"
prefix=required peers="postgres mysql valkey etcd tigerbeetle"
parse_options "$@"
prefix=$(realpath -m "$prefix")
cd "$(dirname "$0")/.."

install_package() {
	[[ ! -d $prefix/$1 ]] || return 0
	micromamba create --quiet --yes --prefix "$prefix/$1" --channel conda-forge "${@:2}"
	echo "$prefix/$1" >"$prefix/$1/installed-at"
}

export CGO_ENABLED=0
for peer in $peers; do
	case $peer in
	postgres) install_package postgres postgresql=18 ;;
	mysql) install_package mysql mysql-server=9 mysql-client=9 ;;
	valkey) install_package valkey valkey-server=9 ;;
	# conda-forge's etcd is three minor versions behind the one that Cascade embeds.
	etcd) go build -o "$prefix/etcd/bin/etcd" go.etcd.io/etcd/server/v3 ;;
	tigerbeetle) npm install --prefix "$prefix/tigerbeetle" --ignore-scripts --no-audit --no-fund tigerbeetle-node@0.17.9 ;;
	*) fail "peer=$peer: expected postgres, mysql, valkey, etcd or tigerbeetle" ;;
	esac
done
go build -o "$prefix/bin/peerbench" ./peerbench
go -C .. build -o "$prefix/bin/cascade" ./cmd/cascade
